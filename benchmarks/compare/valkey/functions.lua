#!lua name=orders
-- A tenant is a hash, and a sorted set of its keys for lists. The hash's empty field is the tenant's seq, and every
-- other is a record: the seq that wrote it, a space, and the document.

-- The arguments are the idempotency key, the condition, and then each key and its document.
server.register_function('write', function(names, args)
  local tenant, index, condition = names[1], names[2], args[2]
  local answer = tenant .. ' ' .. args[1]
  local first = server.call('GET', answer)
  if first then
    return {first}
  end
  if condition ~= '' and condition ~= string.match(server.call('HGET', tenant, args[3]) or '0', '%d+') then
    return {false}
  end
  local seq = tostring(server.call('HINCRBY', tenant, '', 1))
  server.call('INCR', ' writes')
  if args[1] ~= '' then
    server.call('SET', answer, seq)
  end
  for i = 3, #args, 2 do
    if args[i + 1] == '' then
      server.call('ZREM', index, args[i])
      server.call('DECRBY', ' records', server.call('HDEL', tenant, args[i]))
    elseif server.call('HSET', tenant, args[i], seq .. ' ' .. args[i + 1]) == 1 then
      server.call('ZADD', index, 0, args[i])
      server.call('INCR', ' records')
    end
  end
  return {seq}
end)

-- It gives the tenant's seq and the records, and then their keys.
server.register_function{function_name = 'list', flags = {'no-writes'}, callback = function(names, args)
  local keys = server.call('ZRANGEBYLEX', names[2], '[' .. args[1], '(' .. args[2], 'LIMIT', 0, args[3])
  return {server.call('HMGET', names[1], '', unpack(keys)), keys}
end}
