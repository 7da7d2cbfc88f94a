# The rules, which only the server runs.
extends Spatial

const ENEMIES = 20

var weapons
var enemies = []


func _ready():
	var file = File.new()
	file.open("res://weapons.json", File.READ)
	weapons = parse_json(file.get_as_text())
	for _number in ENEMIES:
		var enemy = preload("res://enemy.gd").new()
		enemies.append(enemy)
		add_child(enemy)


func shoot(weapon, target):
	if weapon in weapons and typeof(target) == TYPE_INT:
		enemies[posmod(target, ENEMIES)].take_hit(weapons[weapon])


# One frame. Gives what the clients are shown.
func advance():
	var shown = PoolRealArray()
	for enemy in enemies:
		enemy.advance()
		shown.append_array([enemy.translation.x, enemy.translation.z, enemy.health])
	return shown
