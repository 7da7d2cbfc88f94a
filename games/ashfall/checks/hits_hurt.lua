-- A hit lowers an enemy's health, unless a warden has shielded it in the last second and a half.
local longest_shield = 45

function check(world, step)
  for _, hit in each(world.hits) do
    local enemy = world.enemies[hit.enemy]
    local shield_age = step.number - enemy.shielded_at
    if shield_age > longest_shield then
      expect(hit.damage > 0, "enemies[%d] took no damage, %d steps after it was shielded (shield_steps = %d)",
             hit.enemy, shield_age, enemy.shield_steps)
    end
  end
end
