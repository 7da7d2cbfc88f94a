-- Running this again keeps the state of play.
local TIP = 2

if not inn then
  inn = { now = 0, fame = 40, streak = 0, guests = {}, staff = {}, cellar = {}, errands = {} }
  inn.gossip = {}
  inn.till = new_till(100)
  for _, drink in ipairs(DRINKS) do inn.cellar[drink.name] = drink.cask end
  local last_id = 0
  inn.new_id = function()
    last_id = last_id + 1
    return last_id
  end
end

local function later(steps, action)
  inn.errands[#inn.errands + 1] = { due = inn.now + steps, action = action }
end

local function gossip(line)
  table.insert(inn.gossip, line)
  if #inn.gossip > 5 then table.remove(inn.gossip, 1) end
end

local function change_fame(by)
  inn.fame = math.max(0, math.min(100, inn.fame + by))
end

Guest = Guest or {}
Guest.__index = Guest

function Guest.new(folk)
  local guest = { id = inn.new_id(), folk = folk, patience = folk.patience, mood = 0.5, rounds = 0 }
  guest.wants = DRINKS[roll(3)]
  return setmetatable(guest, Guest)
end

function Guest:wait()
  self.patience = self.patience - (warmth() == 0 and 2 or 1)
  if inn.song then self.mood = self.mood + 0.01 end
  return self.patience > 0 and self.rounds < 2
end

function Guest:drink(keeper)
  self.rounds = self.rounds + 1
  self.patience = self.folk.patience
  self.first_server = self.first_server or keeper.id
  ring_up(inn.till, self.wants.price * self.folk.thirst)
  if self.mood > 0.7 then keeper.tips = keeper.tips + TIP end
end

function seat(folk)
  local guest = Guest.new(folk)
  table.insert(inn.guests, guest)
  tell(0, string.format("seated %d, free %d", guest.id, RULES.seats - #inn.guests))
end

local function see_off(guest)
  if guest.rounds < 2 then
    inn.streak = 0
    change_fame(-3)
    gossip("a " .. guest.folk.name .. " left thirsty")
    return
  end
  inn.streak = inn.streak + 1
  change_fame(1)
  if guest.mood > 0.6 then
    local favourite = inn.staff[guest.first_server]
    favourite.praise = favourite.praise + 1
  end
end

local function evening()
  local night = 0
  while true do
    night = night + 1
    for _ = 1, 8 do
      local pause = 10 + roll(25)
      for _ = 1, pause do coroutine.yield() end
      if #inn.guests < RULES.seats then
        seat(FOLK[roll(3)])
        if roll(4) == 1 then seat(FOLK[2]) end
      end
    end
    ring_up(inn.till, -RULES.rent)
    tell(0, "night " .. night .. " ends")
  end
end
inn.director = inn.director or coroutine.create(evening)

function on_join(client)
  inn.staff[client] = { id = client, tips = 0, praise = 0, served = {} }
end

function on_leave(client)
  inn.staff[client] = nil
end

function on_serve(client, choice)
  local keeper, guest = inn.staff[client], inn.guests[choice % 13 + 1]
  if not guest or guest.rounds >= 2 then return end
  local name = guest.wants.name
  if inn.cellar[name] <= 0 then return end
  inn.cellar[name] = inn.cellar[name] - guest.folk.thirst
  keeper.served[name] = (keeper.served[name] or 0) + 1
  guest:drink(keeper)
  tell(client, string.format("poured %s, left %d", name, inn.cellar[name]))
end

function on_order(client, choice)
  local drink = DRINKS[choice % 3 + 1]
  if inn.cellar[drink.name] > 5 then return end
  local amount = drink.cask
  ring_up(inn.till, -amount)
  later(RULES.delivery_steps, function()
    inn.cellar[drink.name] = inn.cellar[drink.name] + amount
  end)
end

function on_song(client)
  if inn.song then return end
  inn.song = { singer = client, verses = roll(3) }
  later(RULES.song_steps, function()
    if inn.streak >= 3 then
      inn.fame = inn.fame + inn.song.verses
      tell(0, "fame " .. inn.fame)
    end
    inn.song = nil
  end)
end

local function run_errands()
  local i = 1
  while i <= #inn.errands do
    if inn.errands[i].due <= inn.now then
      table.remove(inn.errands, i).action()
    else
      i = i + 1
    end
  end
end

local function total_tips()
  local sum = 0
  for _, keeper in pairs(inn.staff) do sum = sum + keeper.tips end
  return sum
end

function on_tick(now)
  inn.now = now
  assert(coroutine.resume(inn.director))
  run_errands()
  for i = #inn.guests, 1, -1 do
    if not inn.guests[i]:wait() then see_off(table.remove(inn.guests, i)) end
  end
  if now % 60 == 0 then
    tell(0, string.format("till %d, tips %d", ring_up(inn.till, 0), total_tips()))
  end
end
