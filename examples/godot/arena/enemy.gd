extends KinematicBody

const FULL_HEALTH = 100
const FULL_SPEED = 4.0
const REACH = 30

var health = FULL_HEALTH
var speed = FULL_SPEED
var last_speed = 0.0
var frozen_frames = 0
var push = Vector3()
var goal = somewhere()


static func somewhere():
	return Vector3(rand_range(-REACH, REACH), 0, rand_range(-REACH, REACH))


func _ready():
	var shape = CollisionShape.new()
	shape.shape = SphereShape.new()
	add_child(shape)
	translation = somewhere()


func take_hit(weapon):
	health -= int(weapon.damage)
	if health <= 0:
		health = FULL_HEALTH
	push += Vector3(weapon.push, 0, 0).rotated(Vector3.UP, randf() * TAU)
	if weapon.frozen_frames > 0:
		speed /= 2
		frozen_frames = int(weapon.frozen_frames)


func advance():
	if frozen_frames > 0:
		frozen_frames -= 1
		if frozen_frames == 0:
			speed *= 2
	if translation.distance_to(goal) < 1:
		goal = somewhere()
	var velocity = move_and_slide((goal - translation).normalized() * speed + push)
	last_speed = velocity.length()
	push *= 0.9
