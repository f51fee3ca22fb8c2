#!lua name=phasegate_v1

-- The atomic operations of one cache replica. CacheStore.java states their contracts.
--
-- The control hash holds run_id, incarnation, epoch, fence, the token counter, and the minimum token
-- counter of each slot. It is valid only in the server process that wrote it, and an entry is valid
-- only with the control hash's incarnation. So a restart from a snapshot, or the eviction of the
-- control hash, turns every entry into a miss and invalidates every token.
--
-- Revisions are 16 hexadecimal digits, because a Lua number has only 53 bits.
local CONTROL = 'phasegate:v1:control'

local function get_control(run_id)
  local fields = redis.call('HMGET', CONTROL, 'run_id', 'incarnation', 'epoch')
  if fields[1] == run_id then
    return {incarnation = fields[2], epoch = tonumber(fields[3])}
  end
end

local function get_entry(control, key)
  local fields = redis.call('HMGET', key, 'incarnation', 'revision', 'version', 'residuals',
    'table_backed', 'order', 'write_counter')
  if fields[1] == control.incarnation then
    return {
      revision = fields[2], version = tonumber(fields[3]), residuals = fields[4],
      table_backed = fields[5], order = tonumber(fields[6]), write_counter = tonumber(fields[7]),
    }
  elseif fields[1] then
    redis.call('DEL', key)
  end
end

local function get_envelope(key)
  return redis.call('HGET', key, 'envelope')
end

local function replace_envelope(key, version, residuals, envelope)
  redis.call('HSET', key, 'version', version, 'residuals', residuals, 'envelope', envelope)
end

local function store_entry(control, key, revision, table_backed, order, write_counter, ttl_millis, ...)
  redis.call('HSET', key, 'incarnation', control.incarnation, 'revision', revision,
    'table_backed', table_backed, 'order', order, 'write_counter', write_counter)
  replace_envelope(key, ...)
  if ttl_millis == '0' then
    redis.call('PERSIST', key)
  else
    redis.call('PEXPIRE', key, ttl_millis)
  end
end

local function issue_counter()
  return redis.call('HINCRBY', CONTROL, 'counter', 1)
end

local function get_min_counter(slot)
  return tonumber(redis.call('HGET', CONTROL, slot) or 0)
end

local function read_entry(control, key)
  local entry = get_entry(control, key)
  if entry then
    return {control.incarnation, issue_counter(), entry.revision, entry.table_backed, get_envelope(key)}
  end
  return {control.incarnation, issue_counter()}
end

local function fill_entry(control, key, slot, incarnation, counter, revision, ...)
  local entry = get_entry(control, key)
  local has_newer_row = entry and entry.table_backed == '1' and entry.revision > revision
  if incarnation == control.incarnation and tonumber(counter) >= get_min_counter(slot)
      and not has_newer_row then
    store_entry(control, key, revision, 1, 0, 0, ...)
  end
  return {}
end

local function write_entry(control, key, slot, incarnation, counter, revision, order, first_counter,
                           merge_below_version, readable_versions, ...)
  counter, order, first_counter = tonumber(counter), tonumber(order), tonumber(first_counter)
  local new_counter = issue_counter()
  if new_counter <= order then
    new_counter = redis.call('HINCRBY', CONTROL, 'counter', order - new_counter + 1)
  end
  local entry = get_entry(control, key)
  local min_counter = get_min_counter(slot)
  local applied
  if entry and merge_below_version ~= '0' and entry.revision ~= revision
      and string.find(readable_versions, ',' .. entry.version .. ',', 1, true)
      and (entry.version < tonumber(merge_below_version) or entry.residuals ~= '') then
    return {control.incarnation, new_counter, 0, entry.order, get_envelope(key)}
  elseif incarnation ~= control.incarnation then
    applied = false
  elseif entry and entry.revision == revision then
    applied = true
    redis.call('HSET', key, 'order', math.max(entry.order, order))
  elseif entry and (entry.order > order or (entry.order == order and entry.revision > revision)) then
    applied = first_counter ~= 0 and entry.write_counter >= first_counter
  elseif counter >= min_counter then
    applied = true
    store_entry(control, key, revision, 0, order, counter, ...)
  end
  if applied then
    redis.call('HSET', CONTROL, slot,
      math.max(min_counter, first_counter == 0 and new_counter or first_counter))
  end
  return {control.incarnation, new_counter, applied and 1 or 0}
end

local function invalidate_entry(_, key, slot)
  redis.call('DEL', key)
  redis.call('HSET', CONTROL, slot, issue_counter())
  return {}
end

-- Returns the next cursor, followed by the key and metadata of each entry of one SCAN page.
local function list_entries(control, pattern, cursor, count)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  local reply = {page[1]}
  for _, key in ipairs(page[2]) do
    local entry = get_entry(control, key)
    if entry then
      table.insert(reply, {key, entry.version, entry.residuals, entry.table_backed})
    end
  end
  return reply
end

local function inspect_entry(control, key)
  local entry = get_entry(control, key)
  return entry and {entry.revision, get_envelope(key)} or {}
end

local function convert_entry(control, key, expected_revision, expected_version, ...)
  local entry = get_entry(control, key)
  if not entry or entry.revision ~= expected_revision or entry.version ~= tonumber(expected_version) then
    return {0}
  end
  replace_envelope(key, ...)
  return {1}
end

-- A table-backed entry must equal its row, so a repair can only remove it.
local function repair_entry(control, key, expected_revision, version, ...)
  local entry = get_entry(control, key)
  if not entry or entry.revision ~= expected_revision then
    return {0}
  elseif version and entry.table_backed == '0' then
    replace_envelope(key, version, ...)
  else
    redis.call('DEL', key)
  end
  return {1}
end

-- Without an incarnation, raises an existing fence. With one, also creates the control hash.
local function raise_fence(_, arguments)
  local run_id, epoch, fence, incarnation = unpack(arguments)
  local control = get_control(run_id)
  if not control and not incarnation then
    return {'UNFENCED'}
  elseif not control then
    redis.call('DEL', CONTROL)
    redis.call('HSET', CONTROL, 'run_id', run_id, 'incarnation', incarnation)
  end
  if not control or control.epoch < tonumber(epoch) then
    redis.call('HSET', CONTROL, 'epoch', epoch, 'fence', fence)
  end
  return {'FENCE', redis.call('HGET', CONTROL, 'fence')}
end

local function register_function(name, callback, flags)
  redis.register_function {function_name = 'phasegate_v1_' .. name, callback = callback, flags = flags}
end

-- The client has checked the request against a fence, and names that fence's epoch. The operation
-- runs only if this is still the fence. Otherwise the client gets the current one to check again.
local function register_operation(name, operation, flags)
  register_function(name, function(_, arguments)
    local control = get_control(arguments[1])
    if not control then
      return {'UNFENCED'}
    elseif control.epoch ~= tonumber(arguments[2]) then
      return {'FENCE', redis.call('HGET', CONTROL, 'fence')}
    end
    return {'DONE', operation(control, unpack(arguments, 3))}
  end, flags)
end

-- A full server refuses new entries, but must still invalidate, convert and accept a fence.
local ALLOW_WHEN_FULL = {'allow-oom'}
register_function('raise_fence', raise_fence, ALLOW_WHEN_FULL)
register_operation('read_entry', read_entry, ALLOW_WHEN_FULL)
register_operation('fill_entry', fill_entry, {})
register_operation('write_entry', write_entry, {})
register_operation('invalidate_entry', invalidate_entry, ALLOW_WHEN_FULL)
register_operation('list_entries', list_entries, ALLOW_WHEN_FULL)
register_operation('inspect_entry', inspect_entry, ALLOW_WHEN_FULL)
register_operation('convert_entry', convert_entry, ALLOW_WHEN_FULL)
register_operation('repair_entry', repair_entry, ALLOW_WHEN_FULL)
