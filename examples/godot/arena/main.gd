# Frost Arena's network: a server, or with --bot a client that plays by itself.
extends Spatial

const PORT = 27400
const SERVER = 1

var arena
var bot
# The module in examples/godot/modules. A Godot without it runs the game all the same.
var tickrec = Engine.get_singleton("Tickrec") if Engine.has_singleton("Tickrec") else null


func _ready():
	randomize()
	var peer = NetworkedMultiplayerENet.new()
	if "--bot" in OS.get_cmdline_args():
		peer.create_client("127.0.0.1", PORT)
		bot = preload("res://bot.gd").new()
		add_child(bot)
	else:
		peer.set_bind_ip("127.0.0.1")
		peer.create_server(PORT, 64)
		peer.connect("peer_connected", self, "announce", ["joined"])
		peer.connect("peer_disconnected", self, "announce", ["left"])
		arena = preload("res://arena.gd").new()
		add_child(arena)
		printerr("The arena is open")
	get_tree().network_peer = peer


func announce(player, what):
	printerr("Player %d has %s" % [player, what])


func _physics_process(_delta):
	if not arena:
		return
	while tickrec:
		var input = tickrec.take_input()
		if not input:
			break
		arena.shoot(input[1][0], input[1][1])
	rpc_unreliable("show_enemies", arena.advance())
	if tickrec:
		var answer = tickrec.next_answer()
		if answer:
			rpc_id(answer[0], "show_text", answer[1])
		tickrec.end_step()


master func shoot(weapon, target):
	if tickrec:
		tickrec.put_input(get_tree().get_rpc_sender_id(), [weapon, target])
	else:
		arena.shoot(weapon, target)


master func report_bug(tester, note):
	if tickrec:
		tickrec.mark(get_tree().get_rpc_sender_id(), tester, note)


puppet func show_enemies(_places_and_health):
	pass


puppet func show_text(text):
	printerr(text)
