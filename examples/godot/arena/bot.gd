# A player that shoots at random. It presses F8 once a file of that name is in its home folder.
extends Node

const WEAPONS = ["rifle", "rifle", "frost", "frost", "rocket", "rocket", "rail"]

onready var main = get_parent()
var f8_file = OS.get_environment("HOME").plus_file("F8")


func _physics_process(_delta):
	if get_tree().network_peer.get_connection_status() != NetworkedMultiplayerPeer.CONNECTION_CONNECTED:
		return
	if randi() % 20 == 0:
		main.rpc_id(main.SERVER, "shoot", WEAPONS[randi() % WEAPONS.size()], randi() % 100)
	if File.new().file_exists(f8_file) and Directory.new().remove(f8_file) == OK:
		main.rpc_id(main.SERVER, "report_bug", "bot", "the enemies act strangely")
