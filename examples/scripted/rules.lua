-- The rules of the game. Its tables, closures and coroutine all live in the world.
local kicks = {}

local spawner = coroutine.wrap(function()
  for _ = 1, 40 do
    add_ball(math.random() * 16 - 8, 12 + 2 * math.sin(#kicks))
    for _ = 1, math.random(3, 9) do coroutine.yield() end
  end
  while true do coroutine.yield() end
end)

function on_input(client, input)
  kicks[#kicks + 1] = { client = client, input = input }
  if #kicks > 200 then kicks = {} end
  kick(math.random(0, 39), input == "left" and -0.5 or 0.5)
end

function on_step(number)
  spawner()
  local counts = {}
  for _, made in ipairs(kicks) do counts[made.input] = (counts[made.input] or 0) + 1 end
  local news = { "step " .. number }
  for input, count in pairs(counts) do news[#news + 1] = string.format("%q %d", input, count) end
  return table.concat(news, ", ")
end
