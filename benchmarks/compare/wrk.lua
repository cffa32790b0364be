-- Gets or puts random loaded records of the tenants named in a file, one request at a time.
-- Arguments: METHOD, a file of paths, a file of documents, the bearer token.
local requests = {}

function init(args)
  local documents = {}
  for line in io.lines(args[3]) do documents[#documents + 1] = line end
  for path in io.lines(args[2]) do
    local body = args[1] == "PUT" and documents[math.random(#documents)] or nil
    local headers = { Authorization = "Bearer " .. args[4], ["Content-Type"] = "application/json" }
    requests[#requests + 1] = wrk.format(args[1], path, headers, body)
  end
end

function request()
  return requests[math.random(#requests)]
end

function done(summary, latency)
  local e = summary.errors
  io.write(string.format("RESULT %d %d %d %d\n", summary.requests, summary.duration, latency:percentile(99),
    e.connect + e.read + e.write + e.status + e.timeout))
end
