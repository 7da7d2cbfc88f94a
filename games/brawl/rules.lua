-- Brawl's rules. The engine calls the on_ functions at the end of this file, and gives it these:
--
--   spawn(kind, x, y, speed_x, speed_y) -> id     remove(id)     locate(id) -> x, y
--   accelerate(id, more_x, more_y)     hurt(id) -> whether that killed it     send(client, text)
--
-- Vectors are tables and each drone is a coroutine, as in most games' scripts, so the collector
-- always has work.
local DRONES, CRATES = 500, 200
local SHOT_STEPS, SHOT_SPEED = 40, 45
local CHAT_LINES = 200

local Vector = {}
local function vector(x, y) return setmetatable({ x = x, y = y }, Vector) end
function Vector.__add(a, b) return vector(a.x + b.x, a.y + b.y) end
function Vector.__sub(a, b) return vector(a.x - b.x, a.y - b.y) end
function Vector.__mul(a, factor) return vector(a.x * factor, a.y * factor) end
function Vector.__len(a) return math.sqrt(a.x * a.x + a.y * a.y) end
local STILL = vector(0, 0)

local now, field_metres = 0, 0
local actors = {} -- By id.
local alive = { tank = 0, drone = 0, crate = 0, shot = 0 }
local players = {} -- By client.
local chat, chat_lines = {}, 0

local function place_of(actor) return vector(locate(actor.id)) end
local function anywhere() return vector(math.random() * field_metres, math.random() * field_metres) end

-- `act`, if given, runs as a coroutine that is resumed once a step.
local function create(kind, place, speed, act)
  local actor = { kind = kind, id = spawn(kind, place.x, place.y, speed.x, speed.y) }
  actor.resume = act and coroutine.wrap(act)
  actors[actor.id], alive[kind] = actor, alive[kind] + 1
  return actor
end

local function destroy(actor)
  remove(actor.id)
  actors[actor.id], alive[actor.kind] = nil, alive[actor.kind] - 1
end

local function fly(shot)
  for _ = 1, SHOT_STEPS do coroutine.yield() end
  destroy(shot)
end

local function fire(shooter, direction, player)
  create("shot", place_of(shooter) + direction * 3, direction * SHOT_SPEED, fly).player = player
end

-- A drone chases one player's tank for a few seconds, shooting when it is near, then picks again.
local function hunt(drone)
  while true do
    local prey, lair = players[math.random(64)], anywhere()
    for _ = 1, math.random(150, 450) do
      local goal = prey and actors[prey.tank.id] and place_of(prey.tank) or lair
      drone.way = goal - place_of(drone)
      local distance = #drone.way + 0.01
      accelerate(drone.id, drone.way.x / distance / 2, drone.way.y / distance / 2)
      if distance < 25 and math.random(60) == 1 then fire(drone, drone.way * (1 / distance)) end
      coroutine.yield()
    end
  end
end

function on_start(seed, metres)
  math.randomseed(seed)
  field_metres = metres
  for _ = 1, DRONES do create("drone", anywhere(), STILL, hunt) end
end

function on_input(client, input)
  local turn, throttle, aim, trigger = string.unpack("bBbB", input .. "\0\0\0\0")
  players[client] = players[client] or { heading = client, score = 0 }
  local player = players[client]
  if not (player.tank and actors[player.tank.id]) then player.tank = create("tank", anywhere(), STILL) end

  player.heading = player.heading + turn / 400
  accelerate(player.tank.id, math.cos(player.heading) * throttle / 360, math.sin(player.heading) * throttle / 360)
  local angle = player.heading + aim / 40
  if trigger < 40 then fire(player.tank, vector(math.cos(angle), math.sin(angle)), player) end
end

function on_chat(client, text)
  chat[chat_lines % CHAT_LINES + 1] = { step = now, client = client, text = text }
  chat_lines = chat_lines + 1
end

function on_step(number)
  now = number
  while alive.drone < DRONES do create("drone", anywhere(), STILL, hunt) end
  while alive.crate < CRATES do create("crate", anywhere(), STILL) end

  -- Listed first, because actors create others, and a table must not grow while it is walked.
  local acting = {}
  for _, actor in pairs(actors) do acting[#acting + 1] = actor.resume and actor end
  for _, actor in ipairs(acting) do actor.resume(actor) end

  for client, player in pairs(players) do
    local place = actors[player.tank.id] and place_of(player.tank) or STILL
    send(client, string.format("at %d %d, score %d", place.x // 1, place.y // 1, player.score))
  end
end

function on_hit(shot_id, victim_id)
  local shot, victim = actors[shot_id], actors[victim_id]
  if not shot then return end
  destroy(shot)
  if victim and hurt(victim.id) then
    destroy(victim)
    if shot.player then shot.player.score = shot.player.score + 1 end
  end
end
