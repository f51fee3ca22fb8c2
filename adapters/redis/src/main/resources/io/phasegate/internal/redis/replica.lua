-- The atomic operations of one cache replica. CacheStore.java states their contracts.
--
-- The control hash holds run_id, incarnation, the fence with its epoch, cluster_id and generation, the
-- start numbers, the token counter, and each slot's minimum token counter, write history and
-- reservation. It is valid only in the process that wrote it, and an entry is valid only with the
-- control hash's incarnation. So a restart from a snapshot, or the eviction of the control hash, turns
-- every entry into a miss and invalidates every token. The server evicts without notice, so each write
-- raises its slot's counter and order.
--
-- On a primary with replicas, run_id is the ID of a grant instead: its replication ID, its epoch and the
-- epoch of the grant whose entries it keeps, separated by colons.
--
-- Revisions and start numbers are 16 hexadecimal digits, because a Lua number has only 53 bits. An
-- order is three such numbers.
local CONTROL = 'phasegate:v1:control'
local RETIRED_PREFIX = 'retired:'

-- A Bloom filter of the keys that this incarnation has set or deleted. Its last bit is set at its
-- creation, so it is clear after an eviction.
local WRITTEN_KEYS = 'phasegate:v1:written'
local FILTER_BIT_COUNT = 2 ^ 25

-- The same keys without false positives, until the entries of the peers are copied. The field with the
-- empty name counts them, and is absent after an eviction.
local RECENT_KEYS = 'phasegate:v1:recent'
local MAX_RECENT_KEY_COUNT = 2 ^ 20

-- Whether an incarnation refuses the keys that it has yet to copy. That lasts until the copy has ended,
-- or the coordinator has found a second server that has lost its memory.
local AWAITED_COPIES = 'phasegate:v1:awaited'

local ZERO = '0000000000000000'
local NO_ORDER = ZERO .. ZERO .. ZERO
local TOMBSTONE_VERSION = 0

-- A slot's write history holds its highest order, then a bound for the keys without a record, then a
-- record for each of the keys that were written last: a digest and the key's highest order, in binary.
-- A record outlives its entry, so it shows that the server has missed a write and not a later delete.
-- Releases up to 0.2.0 stored only the highest order.
local HISTORY_HEADER_SIZE = 2 * #NO_ORDER
local RECORD_SIZE = 28
local DIGEST_SIZE = 4
local PACKED_ORDER_FORMAT = '>I4I4I4I4I4I4'

-- Dropping a record raises the bound, which hides each older write that the server has missed. So only
-- HistoryTrimmer.java drops records, except on a server that has no peers or evicts. A slot's length is
-- checked once in RECORD_CHECK_INTERVAL new records, and a slot at MAX_RECORD_COUNT refuses further keys.
local KEPT_RECORD_COUNT = 32
local RECORD_CHECK_INTERVAL = 16
local MAX_RECORD_COUNT = 1024

-- A table-backed entry has a TTL only so that the volatile policies can evict it. It exceeds the longest
-- TTL of a cache-only entry, which tells the two kinds apart without a read.
local MAX_TTL_MILLIS = 3650 * 86400000
local TABLE_BACKED_TTL_MILLIS = string.format('%d', 10 * MAX_TTL_MILLIS)

-- Exceeds the time for which a client retries a write.
local PINNED_ORDER_TTL_MILLIS = 30000

-- Compares hexadecimal strings of one length. Lua's own string order depends on the server's locale.
local function is_higher(first, second)
  for index = 1, #first, 8 do
    local first_digits, second_digits = first:sub(index, index + 7), second:sub(index, index + 7)
    if first_digits ~= second_digits then
      return tonumber(first_digits, 16) > tonumber(second_digits, 16)
    end
  end
  return false
end

local function get_sequence(order)
  return tonumber(order:sub(33, 40), 16) * 2 ^ 32 + tonumber(order:sub(41), 16)
end

-- The scripts of releases up to 0.2.0 read the field epoch. As it is no number, they refuse every
-- operation and fence, so a process that was paused during the upgrade changes nothing.
local function store_epoch(epoch)
  redis.call('HSET', CONTROL, 'minimum_epoch', epoch, 'epoch', 'upgraded')
end

-- The control hash of an earlier release can lack the start numbers and cluster_id.
local function get_control(run_id)
  local fields = redis.call('HMGET', CONTROL, 'run_id', 'incarnation', 'minimum_epoch', 'start_number',
    'highest_start_number', 'counter', 'cluster_id', 'ready_run_id', 'record_count')
  if fields[1] == run_id then
    if not fields[3] then
      fields[3] = redis.call('HGET', CONTROL, 'epoch')
      store_epoch(fields[3])
    end
    return {
      incarnation = fields[2], epoch = tonumber(fields[3]), start_number = fields[4] or ZERO,
      highest_start_number = fields[5] or ZERO, counter = fields[6] or 0, cluster_id = fields[7] or ZERO,
      run_id = run_id, copying = fields[4] and not fields[8], record_count = tonumber(fields[9] or 0),
    }
  end
end

local function is_other_cluster(control, cluster_id)
  return cluster_id ~= control.cluster_id and cluster_id ~= ZERO and control.cluster_id ~= ZERO
end

-- The optional argument names one more field to fetch, as `extra`.
local function get_entry(control, key, ...)
  local fields = redis.call('HMGET', key, 'incarnation', 'revision', 'version', 'residuals',
    'table_backed', 'write_order', 'writer_version', 'derivations', 'exclusive_count', ...)
  if fields[1] == control.incarnation then
    return {
      revision = fields[2], version = tonumber(fields[3]), residuals = fields[4],
      table_backed = fields[5], order = fields[6] or NO_ORDER, writer_version = fields[7] or 0,
      derivations = fields[8] or ZERO, exclusive_count = fields[9] or 0, extra = fields[10],
    }
  elseif fields[1] then
    redis.call('DEL', key)
  end
end

local function get_envelope(key)
  return redis.call('HGET', key, 'envelope')
end

local function get_ttl_millis(key)
  local ttl_millis = redis.call('PTTL', key)
  return (ttl_millis == -1 or ttl_millis > MAX_TTL_MILLIS) and 0 or math.max(1, ttl_millis)
end

local function replace_envelope(key, version, residuals, envelope)
  redis.call('HSET', key, 'version', version, 'residuals', residuals, 'envelope', envelope)
end

local function store_entry(control, key, revision, table_backed, order, writer_version, ttl_millis, ...)
  redis.call('HSET', key, 'incarnation', control.incarnation, 'revision', revision,
    'table_backed', table_backed, 'write_order', order, 'writer_version', writer_version)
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

local function mark_written(control, key)
  local first_bit, second_bit = get_filter_bits(key)
  redis.call('BITFIELD', WRITTEN_KEYS, 'SET', 'u1', first_bit, 1, 'SET', 'u1', second_bit, 1)
  if control.copying and redis.call('HGET', RECENT_KEYS, '')
      and redis.call('HINCRBY', RECENT_KEYS, '', redis.call('HSET', RECENT_KEYS, key, '')) > MAX_RECENT_KEY_COUNT then
    redis.call('UNLINK', RECENT_KEYS)
  end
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

local function get_higher_order(first, second)
  return is_higher(first, second) and first or second
end

local function get_history(control, slot)
  local history = redis.call('HGET', CONTROL, 'order:' .. slot) or get_start_order(control)
  return #history < HISTORY_HEADER_SIZE and history .. history or history
end

local function get_slot_order(control, slot)
  return get_history(control, slot):sub(1, #NO_ORDER)
end

local function get_history_bound(history)
  return history:sub(#NO_ORDER + 1, HISTORY_HEADER_SIZE)
end

-- Keys with equal digests share a record, which holds the highest of their orders.
local function get_record_digest(key)
  return struct.pack('>I4', tonumber(redis.sha1hex(key):sub(17, 24), 16))
end

local function pack_order(order)
  local words = {}
  for index = 1, #order, 8 do
    words[#words + 1] = tonumber(order:sub(index, index + 7), 16)
  end
  return struct.pack(PACKED_ORDER_FORMAT, unpack(words))
end

local function read_record_order(history, record_index)
  return string.format('%08x%08x%08x%08x%08x%08x', struct.unpack(PACKED_ORDER_FORMAT, history, record_index + DIGEST_SIZE))
end

-- Returns a bound of the applied writes of the key with this digest, and the index of its record, if any.
local function find_recorded_order(history, digest)
  local index = HISTORY_HEADER_SIZE
  repeat
    index = history:find(digest, index + 1, true)
  until not index or (index - HISTORY_HEADER_SIZE) % RECORD_SIZE == 1
  return index and read_record_order(history, index) or get_history_bound(history), index
end

local function count_records(history)
  return (#history - HISTORY_HEADER_SIZE) / RECORD_SIZE
end

local function get_first_kept_index(history)
  return #history + 1 - KEPT_RECORD_COUNT * RECORD_SIZE
end

local function get_trim_bound(history)
  return get_higher_order(get_history_bound(history), read_record_order(history, get_first_kept_index(history) - RECORD_SIZE))
end

-- Returns history with a higher bound, and without the old records that it covers. Each of the
-- concatenated missed_digests keeps its present order, in a record of its own.
local function drop_records(history, bound, missed_digests)
  local parts, is_missed = {history:sub(1, #NO_ORDER), bound}, {}
  for index = 1, #missed_digests, DIGEST_SIZE do
    local digest = missed_digests:sub(index, index + DIGEST_SIZE - 1)
    if not is_missed[digest] then
      is_missed[digest] = true
      table.insert(parts, digest .. pack_order((find_recorded_order(history, digest))))
    end
  end
  for index = HISTORY_HEADER_SIZE + 1, #history, RECORD_SIZE do
    if not is_missed[history:sub(index, index + DIGEST_SIZE - 1)]
        and (index >= get_first_kept_index(history) or is_higher(read_record_order(history, index), bound)) then
      table.insert(parts, history:sub(index, index + RECORD_SIZE - 1))
    end
  end
  return table.concat(parts)
end

local function get_eviction_count()
  return string.match(redis.call('INFO', 'stats'), 'evicted_keys:(%d+)')
end

-- A server without peers has no stored eviction_count. One that evicts loses entries anyway.
local function may_drop_records()
  return redis.call('HGET', CONTROL, 'eviction_count') ~= get_eviction_count()
end

local function add_history_record(control, key, slot, order)
  local history, digest = get_history(control, slot), get_record_digest(key)
  local previous_order, previous_index = find_recorded_order(history, digest)
  local removed_index = previous_index or #history + 1
  history = get_higher_order(order, history:sub(1, #NO_ORDER))
    .. history:sub(#NO_ORDER + 1, removed_index - 1) .. history:sub(removed_index + RECORD_SIZE)
    .. digest .. pack_order(get_higher_order(order, previous_order))
  local record_count = count_records(history)
  if not previous_index and record_count > KEPT_RECORD_COUNT and record_count % RECORD_CHECK_INTERVAL == 0 then
    if may_drop_records() then
      history = drop_records(history, get_trim_bound(history), '')
    elseif record_count > control.record_count then
      control.record_count = record_count
      redis.call('HSET', CONTROL, 'record_count', record_count)
    end
  end
  redis.call('HSET', CONTROL, 'order:' .. slot, history)
end

local function is_history_full(control, key, slot)
  if control.record_count < MAX_RECORD_COUNT then
    return false
  end
  local history = get_history(control, slot)
  return count_records(history) >= MAX_RECORD_COUNT and not select(2, find_recorded_order(history, get_record_digest(key)))
end

-- Also returns whether the order was taken from the slot, where the writes of other keys can raise it.
local function get_key_order(control, key, slot, entry)
  if entry and entry.table_backed == '0' then
    return entry.order
  end
  local pinned = not entry and redis.call('HGET', key, 'write_order')
  if pinned and pinned:sub(1, #ZERO) == control.incarnation then
    return pinned:sub(#ZERO + 1), true
  elseif is_unwritten(key) then
    return get_start_order(control)
  end
  return (find_recorded_order(get_history(control, slot), get_record_digest(key))), true
end

-- Keeps the order of an absent key constant while it is being written. Otherwise a write of another key
-- could make this server refuse the entry. The order is stored in the entry's hash, so the next entry
-- overwrites it.
local function pin_key_order(control, key, slot)
  local order, is_shared = get_key_order(control, key, slot)
  if is_shared then
    redis.call('HSET', key, 'write_order', control.incarnation .. order)
    redis.call('PEXPIRE', key, PINNED_ORDER_TTL_MILLIS)
  end
end

-- A slot remembers which key its last delete removed.
local function is_deleted(control, key, slot, entry, order)
  if entry then
    return entry.version == TOMBSTONE_VERSION
  end
  return order ~= get_start_order(control)
    and redis.call('HGET', CONTROL, 'deleted:' .. slot) == order .. redis.sha1hex(key)
end

-- Returns the key's order, and whether that is the order of its delete.
local function describe_key(control, key, slot, entry)
  local order = get_key_order(control, key, slot, entry)
  return order, is_deleted(control, key, slot, entry, order) and 1 or 0
end

-- A write that this incarnation has applied may not have reached a peer yet.
local function needs_copy(control, key)
  local recent = redis.call('HMGET', RECENT_KEYS, '', key)
  local is_written = recent[2] or not recent[1] and not is_unwritten(key)
  return {(is_written or get_entry(control, key)) and 0 or 1}
end

-- Whether the key's absence is no evidence, because a peer may have its entry.
local function is_copy_pending(control, key)
  return control.copying and redis.call('HGET', AWAITED_COPIES, control.incarnation) == '1'
    and needs_copy(control, key)[1] == 1
end

-- The current counter serves as the token, because each revocation raises the counter first.
local function read_entry(control, key, slot, merge_below_version)
  if is_copy_pending(control, key) then
    return {}
  end
  local entry = get_entry(control, key, 'envelope')
  local reply = {control.incarnation, control.counter, describe_key(control, key, slot, entry)}
  if entry then
    reply[5], reply[6], reply[7], reply[8], reply[9], reply[10], reply[11] = entry.version, entry.revision,
      entry.table_backed, entry.extra, entry.writer_version, entry.exclusive_count, entry.derivations
    if merge_below_version ~= '0' then
      reply[12], reply[13] = redis.call('HGET', key, 'merged_writes') or '', get_ttl_millis(key)
    end
  end
  return reply
end

local function fill_entry(control, key, slot, incarnation, counter, revision, derivations, ttl_millis, ...)
  local entry = get_entry(control, key)
  local keeps_entry = entry and entry.version ~= TOMBSTONE_VERSION
    and (entry.table_backed == '0' or is_higher(entry.revision, revision))
  if incarnation == control.incarnation and tonumber(counter) >= get_min_counter(slot)
      and not keeps_entry then
    store_entry(control, key, revision, 1, NO_ORDER, 0, ttl_millis == '0' and TABLE_BACKED_TTL_MILLIS or ttl_millis, ...)
    redis.call('HSET', key, 'derivations', derivations)
  end
  return {}
end

local function raise_start_number(control, order)
  local start_number = order:sub(17, 32)
  if is_higher(start_number, control.highest_start_number) then
    control.highest_start_number = start_number
    redis.call('HSET', CONTROL, 'highest_start_number', start_number)
  end
  return start_number
end

-- takeover is the value of sequence when writer_version took the slot over. priority is the highest
-- of a reservation since the last write.
local function get_reservation(control, slot)
  local packed = redis.call('HGET', CONTROL, 'reservation:' .. slot)
  if not packed then
    return {sequence = get_sequence(get_slot_order(control, slot)), takeover = 0, priority = 0}
  end
  local sequence, takeover, writer_version, priority = struct.unpack('dddd', packed)
  return {sequence = sequence, takeover = takeover, writer_version = writer_version, priority = priority}
end

local function store_reservation(slot, previous, sequence, writer_version, priority, revoked_sequence)
  local takeover = previous.writer_version == writer_version and previous.takeover or previous.sequence
  takeover = math.max(takeover, revoked_sequence or 0)
  redis.call('HSET', CONTROL, 'reservation:' .. slot,
    struct.pack('dddd', math.max(previous.sequence, sequence), takeover, writer_version, priority))
end

local function reserve_order(control, key, slot, order, min_sequence, writer_version, priority,
                             merge_below_version, revoked_sequence)
  writer_version, priority = tonumber(writer_version), tonumber(priority)
  raise_start_number(control, order)
  local reservation = get_reservation(control, slot)
  -- A write of release 0.1.0 has raised the slot's order without a reservation.
  local sequence = math.max(
    reservation.sequence + 1, get_sequence(get_slot_order(control, slot)) + 1, tonumber(min_sequence))
  local granted = reservation.writer_version == writer_version or reservation.priority < priority
  if granted then
    store_reservation(slot, reservation, sequence, writer_version,
      priority == 0 and 0 or math.max(reservation.priority, priority),
      math.min(tonumber(revoked_sequence), sequence - 1))
  end
  if is_copy_pending(control, key) then
    return {}
  end
  local entry = get_entry(control, key, 'merged_writes')
  if not entry then
    pin_key_order(control, key, slot)
  end
  local reply = {granted and 1 or 0, control.highest_start_number, sequence,
    describe_key(control, key, slot, entry)}
  if entry then
    local must_merge = merge_below_version ~= '0'
      and (entry.version < tonumber(merge_below_version) or entry.residuals ~= '')
    reply[6], reply[7], reply[8], reply[9], reply[10] = entry.version, entry.revision,
      entry.table_backed, must_merge and get_envelope(key) or '', entry.writer_version
    reply[11], reply[12], reply[13] = entry.exclusive_count, entry.extra or '', must_merge and get_ttl_millis(key) or 0
  end
  return reply
end

local function count_write()
  redis.call('HINCRBY', CONTROL, 'write_count', 1)
end

-- Keeps the key's order at least as high as order after its entry is removed.
local function record_write(control, key, slot, previous_entry, order)
  count_write()
  if not previous_entry or previous_entry.order == NO_ORDER
      or is_higher(get_start_order(control), previous_entry.order) then
    mark_written(control, key)
  end
  add_history_record(control, key, slot, order)
end

-- A delete that leaves no tombstone has no ttl_millis and no envelope.
local function write_entry(control, key, slot, revision, order, writer_version, merged_writes, ttl_millis, ...)
  writer_version = tonumber(writer_version)
  local entry = get_entry(control, key)
  local stored = entry and entry.table_backed == '0' and entry
  if stored and stored.revision == revision then
    return {1}
  elseif is_history_full(control, key, slot) then
    return {}
  end
  local reservation, sequence = get_reservation(control, slot), get_sequence(order)
  local is_current_writer = reservation.writer_version == writer_version
  local exclusive_count = sequence - (is_current_writer and reservation.takeover or reservation.sequence)
  if raise_start_number(control, order) ~= control.highest_start_number or exclusive_count <= 0 then
    return {0}
  end
  -- One applied set completes all that overlap it, but each delete needs its own turn.
  local keeps_priority = writer_version == 0 and sequence < reservation.sequence
  store_reservation(slot, reservation, sequence, writer_version, keeps_priority and reservation.priority or 0)
  if stored and is_higher(stored.order .. stored.revision, order .. revision) then
    return {1}
  elseif not ttl_millis then
    redis.call('DEL', key)
  elseif stored or is_higher(order, get_key_order(control, key, slot, entry)) then
    store_entry(control, key, revision, 0, order, writer_version, ttl_millis, ...)
    redis.call('HSET', key, 'merged_writes', merged_writes, 'exclusive_count', string.format('%d', exclusive_count))
  else
    return {0}
  end
  local is_delete = not ttl_millis or tonumber((...)) == TOMBSTONE_VERSION
  if is_delete and is_higher(order, get_slot_order(control, slot)) then
    redis.call('HSET', CONTROL, 'deleted:' .. slot, order .. redis.sha1hex(key))
  end
  record_write(control, key, slot, entry, order)
  return {1}
end

local function invalidate_entry(_, key, slot)
  redis.call('DEL', key)
  redis.call('HSET', CONTROL, slot, issue_counter())
  return {}
end

-- Returns the next cursor, followed by the key and kind of each entry of one SCAN page.
local function list_entries(control, pattern, cursor, count)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  local reply = {page[1]}
  for _, key in ipairs(page[2]) do
    local entry = get_entry(control, key)
    if entry then
      table.insert(reply, {key, entry.table_backed})
    end
  end
  return reply
end

local function has_residual_below(residuals, min_version)
  for version in residuals:gmatch('%d+') do
    if tonumber(version) < min_version then
      return true
    end
  end
end

-- Returns the next cursor, followed by the keys of one SCAN page that need a conversion. The last
-- arguments are the versions that the caller decodes.
local function list_old_keys(control, pattern, cursor, count, target_version, min_residual_version, ...)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  local reply, is_readable = {page[1]}, {}
  for _, version in ipairs({...}) do
    is_readable[version] = true
  end
  for _, key in ipairs(page[2]) do
    local fields = redis.call('HMGET', key, 'incarnation', 'version', 'residuals')
    if fields[1] == control.incarnation and is_readable[fields[2]]
        and (fields[2] ~= target_version or has_residual_below(fields[3], tonumber(min_residual_version))) then
      reply[#reply + 1] = key
    end
  end
  return reply
end

-- Returns the next cursor, followed by each distinct metadata of one SCAN page with its entry count.
local function count_entries(control, pattern, cursor, count)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  local reply, counts_by_metadata = {page[1]}, {}
  for _, key in ipairs(page[2]) do
    local fields = redis.call('HMGET', key, 'incarnation', 'version', 'residuals', 'table_backed')
    if fields[1] == control.incarnation and tonumber(fields[2]) ~= TOMBSTONE_VERSION then
      local metadata = table.concat(fields, ':')
      if not counts_by_metadata[metadata] then
        counts_by_metadata[metadata] = {0, fields[2], fields[3], fields[4]}
        table.insert(reply, counts_by_metadata[metadata])
      end
      counts_by_metadata[metadata][1] = counts_by_metadata[metadata][1] + 1
    end
  end
  return reply
end

-- A cursor is valid only in the process that issued it, and a grant can keep the control hash of another.
local function resume_cursor(control, cursor, cursor_run_id)
  return cursor_run_id == control.run_id and cursor or 0
end

-- Removes, from one SCAN page, the table-backed entries of a binding that lack its current_prefix. The
-- control hash keeps the cursor. Returns whether the scan has ended.
local function sweep_entries(control, pattern, current_prefix, count)
  local progress = redis.call('HMGET', CONTROL, 'sweep_prefix:' .. pattern, 'sweep_cursor:' .. pattern,
    'sweep_run_id:' .. pattern)
  if progress[1] == current_prefix and progress[2] == '0' then
    return {1}
  end
  local cursor = progress[1] == current_prefix and resume_cursor(control, progress[2], progress[3]) or 0
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  for _, key in ipairs(page[2]) do
    local entry = key:sub(1, #current_prefix) ~= current_prefix and get_entry(control, key)
    if entry and entry.table_backed == '1' then
      redis.call('DEL', key)
    end
  end
  redis.call('HSET', CONTROL, 'sweep_prefix:' .. pattern, current_prefix, 'sweep_cursor:' .. pattern, page[1],
    'sweep_run_id:' .. pattern, control.run_id)
  return {page[1] == '0' and 1 or 0}
end

-- Removes, from one SCAN page, the entries of earlier incarnations. The control hash keeps the cursor.
-- Returns whether the scan has ended.
local function sweep_incarnations(control, pattern, count)
  local cursor, cursor_run_id = unpack(redis.call('HMGET', CONTROL, 'incarnation_cursor', 'incarnation_run_id'))
  if cursor == '0' then
    return {1}
  end
  local page = redis.call('SCAN', resume_cursor(control, cursor, cursor_run_id), 'MATCH', pattern, 'COUNT', count)
  for _, key in ipairs(page[2]) do
    local incarnation = redis.call('HGET', key, 'incarnation')
    if incarnation and incarnation ~= control.incarnation then
      redis.call('DEL', key)
    end
  end
  redis.call('HSET', CONTROL, 'incarnation_cursor', page[1], 'incarnation_run_id', control.run_id)
  return {page[1] == '0' and 1 or 0}
end

local function inspect_entry(control, key)
  local fields = redis.call('HMGET', key, 'incarnation', 'version', 'revision', 'envelope')
  return fields[1] == control.incarnation and tonumber(fields[2]) ~= TOMBSTONE_VERSION and {fields[3], fields[4]} or {}
end

-- Runs inspect_entry for the first keys, until their envelopes have at least max_bytes.
local function inspect_entries(control, max_bytes, ...)
  local replies, remaining_bytes = {}, tonumber(max_bytes)
  for index, key in ipairs({...}) do
    replies[index] = inspect_entry(control, key)
    remaining_bytes = remaining_bytes - #(replies[index][2] or '')
    if remaining_bytes <= 0 then
      break
    end
  end
  return replies
end

local function convert_entry(control, key, expected_revision, expected_version, ...)
  local fields = redis.call('HMGET', key, 'incarnation', 'revision', 'version')
  if fields[1] ~= control.incarnation or fields[2] ~= expected_revision or fields[3] ~= expected_version then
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

-- The next functions copy the cache-only entries of its peers to a started server.

-- After this, the peer refuses every write that the started server's earlier incarnation has applied.
local function fetch_entry(control, key, slot, start_number)
  raise_start_number(control, ZERO .. start_number .. ZERO)
  local entry = get_entry(control, key, 'envelope')
  local order = get_key_order(control, key, slot, entry)
  local reply = {order}
  if entry and entry.table_backed == '0' then
    reply[2], reply[3], reply[4], reply[5] = entry.revision, entry.writer_version, get_ttl_millis(key), entry.extra
    reply[6] = redis.call('HGET', key, 'merged_writes') or ''
  end
  return reply
end

local function list_copy_keys(control, pattern, cursor, count, start_number)
  raise_start_number(control, ZERO .. start_number .. ZERO)
  return list_entries(control, pattern, cursor, count)
end

local function store_peer_entry(control, key, slot, revision, order, writer_version, merged_writes, ...)
  store_entry(control, key, revision, 0, order, writer_version, ...)
  redis.call('HSET', key, 'merged_writes', merged_writes)
  -- The start order already exceeds the order of an older entry.
  if is_higher(order, get_start_order(control)) then
    local reservation = get_reservation(control, slot)
    raise_start_number(control, order)
    store_reservation(slot, reservation, get_sequence(order),
      reservation.writer_version or tonumber(writer_version), reservation.priority)
    record_write(control, key, slot, nil, order)
  else
    count_write()
  end
end

local function store_copy(control, key, slot, incarnation, ...)
  if incarnation == control.incarnation and needs_copy(control, key)[1] == 1 then
    store_peer_entry(control, key, slot, ...)
  end
  return {}
end

local function set_awaits_copies(control, incarnation, flag)
  if incarnation == control.incarnation then
    redis.call('HSET', AWAITED_COPIES, incarnation, flag)
    -- Release 0.4.0 has set a TTL.
    redis.call('PERSIST', AWAITED_COPIES)
  end
  return {}
end

local function finish_copy(control, incarnation)
  if incarnation == control.incarnation then
    redis.call('HSET', CONTROL, 'ready_run_id', control.run_id)
    redis.call('UNLINK', RECENT_KEYS, AWAITED_COPIES)
  end
  return {}
end

-- The next five functions give a running server an entry that both of its peers hold.

-- Unlike list_entries, it leaves the keys' rank for eviction unchanged.
local function list_keys(_, pattern, cursor, count)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  return {redis.call('HGET', CONTROL, 'write_count') or 0, page[1], unpack(page[2])}
end

local function has_value(entry)
  return entry and entry.version ~= TOMBSTONE_VERSION
end

-- Returns the server's number of evictions, followed by the keys without a value.
local function find_absent_keys(control, ...)
  local reply = {get_eviction_count()}
  for _, key in ipairs({...}) do
    local ttl_millis = redis.call('PTTL', key)
    -- A hash that expires soon can be a pinned order or a tombstone.
    if ttl_millis ~= -1 and ttl_millis <= PINNED_ORDER_TTL_MILLIS and not has_value(get_entry(control, key)) then
      table.insert(reply, key)
    end
  end
  return reply
end

-- Returns a bound of the writes of an absent key that this server has applied.
local function pin_absent_key(control, key, slot)
  local entry = get_entry(control, key)
  if has_value(entry) then
    return {}
  elseif not entry then
    pin_key_order(control, key, slot)
  end
  local order = get_key_order(control, key, slot, entry)
  return {order}
end

-- After this, the peer refuses every write up to bound, so none of them can still reach a majority.
local function revoke_writes(control, slot, bound)
  local reservation, sequence = get_reservation(control, slot), get_sequence(bound)
  store_reservation(slot, reservation, sequence, reservation.writer_version or 0, reservation.priority, sequence)
  raise_start_number(control, bound)
  return {}
end

local function revoke_and_fetch_entry(control, key, slot, bound)
  revoke_writes(control, slot, bound)
  return fetch_entry(control, key, slot, ZERO)
end

local function store_missed_entry(control, key, slot, incarnation, bound, revision, order, ...)
  local entry = get_entry(control, key)
  if incarnation == control.incarnation and get_key_order(control, key, slot, entry) == bound
      and (not entry or not has_value(entry) and is_higher(order, bound)) then
    store_peer_entry(control, key, slot, revision, order, ...)
    if entry then
      redis.call('HSET', key, 'exclusive_count', 0)
    end
  end
  return {}
end

-- The next seven functions shorten the write history. HistoryTrimmer.java has their sequence.

-- From now on, the server drops no record until its next eviction. Returns the length of the longest
-- history since the last trim.
local function retain_history(control)
  redis.call('HSET', CONTROL, 'eviction_count', get_eviction_count())
  return {control.record_count}
end

-- Returns each slot of the range that has excess records, with the bound that it will have without them.
local function list_trim_bounds(control, first_slot, end_slot)
  local reply = {}
  for slot = tonumber(first_slot), end_slot - 1 do
    local history = get_history(control, slot)
    if count_records(history) > KEPT_RECORD_COUNT then
      table.insert(reply, {slot, get_trim_bound(history)})
    end
  end
  return reply
end

-- Returns the next cursor, followed by each key that can be cache-only, with its TTL. PTTL leaves the
-- key's rank for eviction unchanged.
local function list_key_ttls(_, pattern, cursor, count)
  local page = redis.call('SCAN', cursor, 'MATCH', pattern, 'COUNT', count)
  local reply = {page[1]}
  for _, key in ipairs(page[2]) do
    local ttl_millis = redis.call('PTTL', key)
    if ttl_millis ~= -2 and ttl_millis <= MAX_TTL_MILLIS then
      table.insert(reply, {key, ttl_millis == -1 and MAX_TTL_MILLIS or ttl_millis})
    end
  end
  return reply
end

-- The arguments alternate between a key and a TTL. Returns whether the server has evicted, the length of
-- its longest history, and the keys that it lacks or that expire within their TTL.
local function find_expiring_keys(control, ...)
  local arguments, reply = {...}, {may_drop_records() and 1 or 0, control.record_count}
  for index = 1, #arguments, 2 do
    local ttl_millis = redis.call('PTTL', arguments[index])
    if ttl_millis == -2 or ttl_millis > MAX_TTL_MILLIS or ttl_millis >= 0 and ttl_millis < tonumber(arguments[index + 1]) then
      table.insert(reply, arguments[index])
    end
  end
  return reply
end

local function get_value_order(control, key)
  local entry = get_entry(control, key)
  return has_value(entry) and entry.table_backed == '0' and {entry.order} or {}
end

-- Returns the key's digest if the history shows that this server has missed the write with order.
local function find_missed_digest(control, key, slot, order)
  local digest = get_record_digest(key)
  return is_higher(order, (find_recorded_order(get_history(control, slot), digest))) and {digest} or {}
end

-- Does nothing if another trim has passed bound, because it may have found further missed writes.
local function trim_history(control, incarnation, slot, bound, missed_digests)
  local history = get_history(control, slot)
  if incarnation == control.incarnation and not is_higher(get_history_bound(history), bound) then
    redis.call('HSET', CONTROL, 'order:' .. slot, drop_records(history, bound, missed_digests), 'record_count', 0)
    control.record_count = 0
  end
  return {}
end

local function describe_fence(control)
  return {'FENCE', redis.call('HGET', CONTROL, 'fence'), control.copying and 1 or 0, control.incarnation,
    control.start_number, redis.call('HGET', CONTROL, 'write_count') or 0}
end

local function is_grant_id(run_id)
  return run_id:find('^%x+:') ~= nil
end

-- A replica reports the replication ID of its primary, and a promotion always changes the ID.
local function is_granted_primary(grant_id)
  local info = redis.call('INFO', 'replication')
  return info:find('role:master', 1, true) and info:find('master_replid:' .. grant_id:match('^%x+'), 1, true)
end

-- Returns the run_id and cluster_id of a control hash that is still in use. That of a grant outlives its process.
local function find_owner(run_id)
  local fields = redis.call('HMGET', CONTROL, 'run_id', 'cluster_id')
  if fields[1] and (fields[1] == run_id or is_grant_id(fields[1])) then
    return fields[1], fields[2] or ZERO
  end
end

local function is_owned_by_other_cluster(run_id, cluster_id)
  local owner, owner_cluster_id = find_owner(run_id)
  return owner and is_other_cluster({cluster_id = owner_cluster_id}, cluster_id)
end

-- Makes the control hash invalid, but keeps it for a coordinator that still uses the server.
local function retire_server(run_id, cluster_id)
  local owner, owner_cluster_id = find_owner(run_id)
  if owner and owner_cluster_id == cluster_id then
    redis.call('HSET', CONTROL, 'run_id', RETIRED_PREFIX .. owner)
  end
  return {}
end

local function keep_entries(grant_id)
  local kept_epoch = grant_id:match('^%x+:%d+:(%d+)$')
  if kept_epoch and kept_epoch == (redis.call('HGET', CONTROL, 'run_id') or ''):match('^%x+:(%d+):') then
    redis.call('HSET', CONTROL, 'run_id', grant_id)
  end
end

local function cancel_retirement(run_id, cluster_id, generation)
  local fields = redis.call('HMGET', CONTROL, 'run_id', 'cluster_id', 'generation')
  if fields[1] == RETIRED_PREFIX .. run_id and fields[2] == cluster_id and fields[3] == generation then
    redis.call('HSET', CONTROL, 'run_id', run_id)
  end
end

-- Precedes the coordinator's read of its fence. The token ends with the next installation, and with the
-- control hash, so while it exists the server cannot have had a fence above the one that is read.
-- Concurrent attempts share it, or each could cancel the previous one.
local function begin_installation(run_id, new_token)
  local control = get_control(run_id)
  if control then
    return describe_fence(control)
  elseif (redis.call('HGET', CONTROL, 'installation_token') or '') == '' then
    redis.call('HSET', CONTROL, 'installation_token', new_token)
  end
  return {'UNFENCED', redis.call('HGET', CONTROL, 'installation_token')}
end

-- Raises an existing fence. With the current token of begin_installation, also creates the control hash.
local function raise_fence(run_id, epoch, cluster_id, fence, generation, token, incarnation, start_number, awaits_copies)
  local may_install = token and token == redis.call('HGET', CONTROL, 'installation_token')
  if token and is_owned_by_other_cluster(run_id, cluster_id) then
    return describe_fence({incarnation = ZERO, start_number = ZERO})
  elseif may_install then
    redis.call('HSET', CONTROL, 'installation_token', '')
    cancel_retirement(run_id, cluster_id, generation)
    keep_entries(run_id)
  end
  local control = get_control(run_id)
  if control and (is_other_cluster(control, cluster_id) or control.epoch >= tonumber(epoch)) then
    return describe_fence(control)
  elseif control and tonumber(generation) > tonumber(redis.call('HGET', CONTROL, 'generation') or 0) then
    -- The cluster has used other cache servers since this fence, so any entry can be stale.
    redis.call('UNLINK', CONTROL)
    return {'UNFENCED'}
  elseif not control and not may_install then
    return {'UNFENCED'}
  elseif not control then
    redis.call('UNLINK', CONTROL, WRITTEN_KEYS, RECENT_KEYS, AWAITED_COPIES)
    redis.call('SETBIT', WRITTEN_KEYS, FILTER_BIT_COUNT, 1)
    redis.call('HSET', RECENT_KEYS, '', 0)
    redis.call('HSET', CONTROL, 'run_id', run_id, 'incarnation', incarnation,
      'start_number', start_number, 'highest_start_number', start_number)
    set_awaits_copies({incarnation = incarnation}, incarnation, awaits_copies)
  end
  store_epoch(epoch)
  redis.call('HSET', CONTROL, 'cluster_id', cluster_id, 'generation', generation, 'fence', fence)
  return describe_fence(get_control(run_id))
end

-- The sessions that run but cannot reach the coordinator.
local ANNOUNCED_SESSIONS = 'phasegate:v1:announced'

local OPERATIONS = {
  read_entry = read_entry, fill_entry = fill_entry, reserve_order = reserve_order,
  write_entry = write_entry, delete_entry = write_entry, invalidate_entry = invalidate_entry,
  list_old_keys = list_old_keys, inspect_entry = inspect_entry, convert_entry = convert_entry,
  repair_entry = repair_entry, list_copy_keys = list_copy_keys, fetch_entry = fetch_entry,
  needs_copy = needs_copy, store_copy = store_copy, finish_copy = finish_copy,
  count_entries = count_entries, repeat_write = write_entry, sweep_entries = sweep_entries,
  list_keys = list_keys, find_absent_keys = find_absent_keys, pin_absent_key = pin_absent_key,
  revoke_and_fetch_entry = revoke_and_fetch_entry, store_missed_entry = store_missed_entry,
  inspect_entries = inspect_entries, set_awaits_copies = set_awaits_copies,
  retain_history = retain_history, list_trim_bounds = list_trim_bounds, revoke_writes = revoke_writes,
  list_key_ttls = list_key_ttls, find_expiring_keys = find_expiring_keys, get_value_order = get_value_order,
  find_missed_digest = find_missed_digest, trim_history = trim_history, sweep_incarnations = sweep_incarnations,
}

-- The arguments are the name, argument count and arguments of each operation.
function OPERATIONS.run_batch(control, ...)
  local arguments, replies, index = {...}, {}, 1
  while arguments[index] do
    local last_index = index + 1 + arguments[index + 1]
    replies[#replies + 1] = OPERATIONS[arguments[index]](control, unpack(arguments, index + 2, last_index))
    index = last_index + 1
  end
  return replies
end

-- The client has checked the request against a fence, and names that fence's epoch and cluster. The
-- operation runs only if this is still the fence. Otherwise the client gets the current one to check
-- again.
local function run_operation(name, run_id, epoch, cluster_id, ...)
  local is_grant = is_grant_id(run_id)
  if is_grant and not is_granted_primary(run_id) then
    return redis.error_reply('DEPOSED the server is not the primary with the granted replication ID')
  elseif name == 'find_other_cluster' then
    return {is_owned_by_other_cluster(run_id, cluster_id) and redis.call('HGET', CONTROL, 'fence') or ''}
  elseif name == 'begin_installation' then
    return begin_installation(run_id, ...)
  elseif name == 'raise_fence' then
    return raise_fence(run_id, epoch, cluster_id, ...)
  elseif name == 'retire_server' then
    return retire_server(run_id, cluster_id)
  elseif name == 'check_link' or name == 'check_memory' then
    return {}
  elseif name == 'announce_session' then
    return {redis.call('HSET', ANNOUNCED_SESSIONS, ...)}
  elseif name == 'drain_sessions' then
    local identities = {}
    for index, session_id in ipairs(redis.call('HKEYS', ANNOUNCED_SESSIONS)) do
      identities[index] = redis.call('HGET', ANNOUNCED_SESSIONS, session_id)
    end
    redis.call('DEL', ANNOUNCED_SESSIONS)
    return identities
  end
  local control = get_control(run_id)
  if not control and is_grant and name == 'invalidate_entry' then
    -- The grant may yet keep this entry and its tokens.
    return {'DONE', invalidate_entry(nil, ...)}
  elseif not control then
    return {is_grant and name == 'run_batch' and 'UNINSTALLED' or 'UNFENCED'}
  elseif control.epoch ~= tonumber(epoch) or is_other_cluster(control, cluster_id) then
    return describe_fence(control)
  end
  return {'DONE', OPERATIONS[name](control, ...)}
end

return run_operation(unpack(ARGV))
