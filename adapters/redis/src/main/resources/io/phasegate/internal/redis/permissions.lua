-- Returns the commands of replica.lua that the connection's user may not run.
local denied = {}
local KEY = 'phasegate:v1:control'
for _, command in ipairs({
  {'bitfield', KEY}, {'bitfield_ro', KEY}, {'del', KEY}, {'evalsha', '0', '0'}, {'hget', KEY, '0'},
  {'hincrby', KEY, '0', '0'}, {'hkeys', KEY}, {'hmget', KEY, '0'}, {'hset', KEY, '0', '0'}, {'persist', KEY},
  {'pexpire', KEY, '0'}, {'pttl', KEY}, {'scan', '0'}, {'setbit', KEY, '0', '0'}, {'unlink', KEY},
}) do
  if not redis.acl_check_cmd(unpack(command)) then
    table.insert(denied, command[1])
  end
end
return {table.concat(denied, ', ')}
