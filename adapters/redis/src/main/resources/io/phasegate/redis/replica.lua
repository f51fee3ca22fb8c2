#!lua name=phasegate_v2

-- The atomic operations of one cache replica. CacheStore.java states their contracts.
--
-- The control hash holds run_id, incarnation, epoch, fence, the start numbers, the token counter, and
-- the minimum token counter and highest order of each slot. It is valid only in the server process
-- that wrote it, and an entry is valid only with the control hash's incarnation. So a restart from a
-- snapshot, or the eviction of the control hash, turns every entry into a miss and invalidates every
-- token. The server evicts without notice, so each write raises its slot's counter and order.
--
-- Revisions and start numbers are 16 hexadecimal digits, because a Lua number has only 53 bits. An
-- order is three such numbers.
local CONTROL = 'phasegate:v1:control'

-- A Bloom filter of the keys that this incarnation has set or deleted. Its last bit is set at its
-- creation, so it is clear after an eviction.
local WRITTEN_KEYS = 'phasegate:v1:written'
local FILTER_BIT_COUNT = 2 ^ 25

local ZERO = '0000000000000000'
local NO_ORDER = ZERO .. ZERO .. ZERO

-- Release 0.1.0 wrote no start numbers and no write_order.
local function get_control(run_id)
  local fields = redis.call('HMGET', CONTROL, 'run_id', 'incarnation', 'epoch', 'start_number',
    'highest_start_number', 'counter')
  if fields[1] == run_id then
    return {
      incarnation = fields[2], epoch = tonumber(fields[3]), start_number = fields[4] or ZERO,
      highest_start_number = fields[5] or ZERO, counter = fields[6] or 0,
    }
  end
end

-- The optional argument 'envelope' also fetches that field.
local function get_entry(control, key, ...)
  local fields = redis.call('HMGET', key, 'incarnation', 'revision', 'version', 'residuals',
    'table_backed', 'write_order', ...)
  if fields[1] == control.incarnation then
    return {
      revision = fields[2], version = tonumber(fields[3]), residuals = fields[4],
      table_backed = fields[5], order = fields[6] or NO_ORDER, envelope = fields[7],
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

local function store_entry(control, key, revision, table_backed, order, ttl_millis, ...)
  redis.call('HSET', key, 'incarnation', control.incarnation, 'revision', revision,
    'table_backed', table_backed, 'write_order', order)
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

local function get_filter_bits(key)
  local digest = redis.sha1hex(key)
  return tonumber(string.sub(digest, 1, 8), 16) % FILTER_BIT_COUNT,
    tonumber(string.sub(digest, 9, 16), 16) % FILTER_BIT_COUNT
end

local function mark_written(key)
  local first_bit, second_bit = get_filter_bits(key)
  redis.call('BITFIELD', WRITTEN_KEYS, 'SET', 'u1', first_bit, 1, 'SET', 'u1', second_bit, 1)
end

local function is_unwritten(key)
  local first_bit, second_bit = get_filter_bits(key)
  local bits = redis.call('BITFIELD_RO', WRITTEN_KEYS, 'GET', 'u1', FILTER_BIT_COUNT,
    'GET', 'u1', first_bit, 'GET', 'u1', second_bit)
  return bits[1] == 1 and bits[2] + bits[3] < 2
end

local function get_start_order(control)
  return ZERO .. control.start_number .. ZERO
end

local function get_slot_order(control, slot)
  return redis.call('HGET', CONTROL, 'order:' .. slot) or get_start_order(control)
end

local function get_key_order(control, key, slot, entry)
  if entry and entry.table_backed == '0' then
    return entry.order
  end
  local start_order, slot_order = get_start_order(control), get_slot_order(control, slot)
  return (slot_order == start_order or is_unwritten(key)) and start_order or slot_order
end

-- The current counter serves as the token, because each revocation raises the counter first.
local function read_entry(control, key, slot)
  local entry = get_entry(control, key, 'envelope')
  local reply = {control.incarnation, control.counter, control.highest_start_number,
    get_key_order(control, key, slot, entry)}
  if entry then
    reply[5], reply[6], reply[7], reply[8] =
      entry.version, entry.revision, entry.table_backed, entry.envelope
  end
  return reply
end

local function fill_entry(control, key, slot, incarnation, counter, revision, ...)
  local entry = get_entry(control, key)
  local has_newer_row = entry and entry.table_backed == '1' and entry.revision > revision
  if incarnation == control.incarnation and tonumber(counter) >= get_min_counter(slot)
      and not has_newer_row then
    store_entry(control, key, revision, 1, NO_ORDER, ...)
  end
  return {}
end

-- A delete has no ttl_millis and no envelope.
local function write_entry(control, key, slot, incarnation, counter, revision, order, order_confirmed,
                           first_counter, merge_below_version, readable_versions, ttl_millis, ...)
  local start_number = string.sub(order, 17, 32)
  if start_number > control.highest_start_number then
    control.highest_start_number = start_number
    redis.call('HSET', CONTROL, 'highest_start_number', start_number)
  end
  local entry = get_entry(control, key)
  local key_order = get_key_order(control, key, slot, entry)
  local new_counter = issue_counter()
  local reply = {control.incarnation, new_counter, control.highest_start_number, key_order, 0}
  local own_token = incarnation == control.incarnation
  local min_counter = get_min_counter(slot)
  local new_min_counter = own_token and first_counter ~= '0' and tonumber(first_counter) or new_counter
  if entry and entry.revision == revision then
    redis.call('HSET', key, 'write_order', order > key_order and order or key_order)
  elseif entry and merge_below_version ~= '0'
      and string.find(readable_versions, ',' .. entry.version .. ',', 1, true)
      and (entry.version < tonumber(merge_below_version) or entry.residuals ~= '') then
    reply[6] = get_envelope(key)
    return reply
  elseif order <= key_order and not (order_confirmed == '1' and entry and entry.table_backed == '0') then
    return reply
  elseif order > key_order or (order == key_order and revision > entry.revision) then
    if not ttl_millis then
      redis.call('DEL', key)
      new_min_counter = new_counter
    elseif own_token and tonumber(counter) >= min_counter then
      store_entry(control, key, revision, 0, order, ttl_millis, ...)
    else
      return reply
    end
  end
  if not entry or entry.order == NO_ORDER then
    mark_written(key)
  end
  local slot_order = get_slot_order(control, slot)
  redis.call('HSET', CONTROL, slot, math.max(min_counter, new_min_counter),
    'order:' .. slot, order > slot_order and order or slot_order)
  reply[5] = 1
  return reply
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
  local run_id, epoch, fence, incarnation, start_number = unpack(arguments)
  local control = get_control(run_id)
  if not control and not incarnation then
    return {'UNFENCED'}
  elseif not control then
    redis.call('DEL', CONTROL, WRITTEN_KEYS)
    redis.call('SETBIT', WRITTEN_KEYS, FILTER_BIT_COUNT, 1)
    redis.call('HSET', CONTROL, 'run_id', run_id, 'incarnation', incarnation,
      'start_number', start_number, 'highest_start_number', start_number)
  end
  if not control or control.epoch < tonumber(epoch) then
    redis.call('HSET', CONTROL, 'epoch', epoch, 'fence', fence)
  end
  return {'FENCE', redis.call('HGET', CONTROL, 'fence')}
end

local function register_function(name, callback, flags)
  redis.register_function {function_name = 'phasegate_v2_' .. name, callback = callback, flags = flags}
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

-- A full server refuses new entries, but must still delete, invalidate, convert and accept a fence.
local ALLOW_WHEN_FULL = {'allow-oom'}
register_function('raise_fence', raise_fence, ALLOW_WHEN_FULL)
register_operation('read_entry', read_entry, ALLOW_WHEN_FULL)
register_operation('fill_entry', fill_entry, {})
register_operation('write_entry', write_entry, {})
register_operation('delete_entry', write_entry, ALLOW_WHEN_FULL)
register_operation('invalidate_entry', invalidate_entry, ALLOW_WHEN_FULL)
register_operation('list_entries', list_entries, ALLOW_WHEN_FULL)
register_operation('inspect_entry', inspect_entry, ALLOW_WHEN_FULL)
register_operation('convert_entry', convert_entry, ALLOW_WHEN_FULL)
register_operation('repair_entry', repair_entry, ALLOW_WHEN_FULL)
