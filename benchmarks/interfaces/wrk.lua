-- Sends requests drawn from a file, each line of which has a path and a document.
-- Arguments: get, list, reverse, reads, put or order; the file; the bearer token.
--
-- wrk does not say which request an answer belongs to. So a get must show one of the file's documents, a page must end
-- with one, and a put or a read of many keys must give a token.
local requests, documents, threads, verb = {}, {}, {}, nil
served, wrong = 0, 0

function setup(thread)
  threads[#threads + 1] = thread
  thread:set("seed", #threads)
end

function init(args)
  verb = args[1]
  math.randomseed(seed)
  for line in io.lines(args[2]) do
    local space = line:find(" ", 1, true)
    local path, document = line:sub(1, space - 1), line:sub(space + 1)
    local headers = { Authorization = "Bearer " .. args[3] }
    documents[document] = true
    if verb == "put" then
      requests[#requests + 1] = wrk.format("PUT", path, headers, document)
    elseif verb == "reads" or verb == "order" then
      requests[#requests + 1] = wrk.format("POST", path, headers, document)
    else
      requests[#requests + 1] = wrk.format("GET", path, headers)
    end
  end
end

function request()
  return requests[math.random(#requests)]
end

local function isRight(headers, body)
  if verb == "put" or verb == "reads" then return headers["Homeport-Token"] end
  if verb == "order" then return body:find('{"value":', 1, true) end
  if verb == "get" then return documents[body] end
  return documents[body:sub(-1500):match('.*"value":(.*),"etag":') or ""]
end

function response(status, headers, body)
  if status == 200 and isRight(headers, body) then
    served = served + 1
  elseif status ~= 429 and status ~= 503 then
    wrong = wrong + 1
  end
end

function done(summary)
  local served, wrong, e = 0, 0, summary.errors
  for _, thread in ipairs(threads) do
    served, wrong = served + thread:get("served"), wrong + thread:get("wrong")
  end
  local refused = summary.requests - served + e.connect + e.read + e.write + e.timeout
  io.write(string.format("RESULT %d %d %d %d\n", served, refused, wrong, 1000 * summary.duration))
end
