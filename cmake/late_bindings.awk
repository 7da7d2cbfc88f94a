# Follows bind_names.awk, and prints the assembly of what a file that is loaded late needs for its
# names: the lists `bindings` and `shared` of src/game/server/linked_files.hpp, and its slots.
# NUMBER.slots gets objcopy's options that add the slots' names to that file's object.

function object(name, section, lines) {
  printf ".section %s\n.balign 8\n.globl %s\n.hidden %s\n.type %s, @object\n", section, name, name, name
  printf "%s:\n%s.size %s, . - %s\n", name, lines, name, name
}

function constant(name, lines) { object(name, ".data.rel.ro." name ", \"aw\"", lines) }

function own(file, what) { return "tickrec_file_" file "_" what }

function is_lazy(file, name) { return how[file, name] == "lazy" }

# A function whose address is among the file's data has its jump's address throughout that file. Its
# slot then has that for good, and the jump goes through another.
function slot_to_fill(file, name) { return own(file, (how[file, name] == "fixed" ? "target." : "slot.") name) }

function add_slot(file, name,    slot, jump, lazy) {
  slot = own(file, "slot." name)
  jump = own(file, "jump." name)
  lazy = own(file, "lazy." name)
  if (slot != slot_to_fill(file, name)) constant(slot, ".quad " jump "\n")
  object(slot_to_fill(file, name), ".tickrec.outside, \"aw\", @progbits, unique, " ++slot_count, ".quad 0\n")
  put(file, "slots", "--add-symbol " slot "=1,weak")  # objcopy would drop a 0.
  if (!(name in is_function)) return
  put(file, "slots", "--add-symbol " jump "=1,weak")
  if (is_lazy(file, name)) object(lazy, ".bss." lazy ", \"aw\"", ".zero 8\n")
  printf ".section .text.%s, \"ax\"\n.globl %s\n.hidden %s\n.type %s, @function\n", jump, jump, jump, jump
  printf "%s:\n.cfi_startproc\n", jump
  if (is_lazy(file, name)) printf "lea %s(%%rip), %%r11\ncall tickrec_note_lazy_call\n", lazy
  printf "jmp *%s(%%rip)\n.cfi_endproc\n.size %s, . - %s\n", slot_to_fill(file, name), jump, jump
}

# The address of a list of the files that define a unique name. The program never looks one up.
function rivals_of(name,    number, list) {
  for (number = 1; number <= file_count; ++number) {
    if (files[number] != 0 && is_unique(files[number], name)) list = list files[number] ", "
  }
  if (!(list in rivals_at)) {
    rivals_at[list] = rivals_bytes + 0
    rivals_bytes += 4 * split(list, unused, ",")
    rivals = rivals ".long " list "-1\n"
  }
  return "tickrec_rivals + " rivals_at[list]
}

# A binding that keeps no other file loaded.
function add_filling(file, root, slot, address) {
  rows = rows ".long " root ", " file "\n.quad 0, " slot ", " address ", 0\n"
}

function fill_modules_slots(file, name, root,    number, module) {
  for (number = 1; number <= root_count[file]; ++number) {
    module = roots[file, number]
    if (!((module, name) in filler) || filler[module, name] != file) continue
    add_filling(file, root, slot_to_fill(module, name), module == root ? own(file, "jump." name) : linked_name(module, name))
  }
}

function add_binding(file, name, root,    definer, rest, row) {
  if ((file, name) in filler) return
  fill_modules_slots(file, name, root)
  definer = is_bound(file, name) ? file : first_in(root, name)
  if (definer < 0 && (file, name) in has_slot && may_lack(file, name)) {
    add_filling(file, root, slot_to_fill(file, name), 0)
    return
  }
  if (definer < 0 && (file, name) in has_slot && root != file) definer = owner_of[file, name]
  if (definer < 0 || !is_late(definer) || name in is_systems) return
  rest = is_unique(definer, name) ? rivals_of(name) : 0
  if ((file, name) in has_slot) {
    rest = rest ", " slot_to_fill(file, name) ", " linked_name(holder(definer, name), name) ", "
    rest = rest (is_lazy(file, name) && name in is_function ? own(file, "lazy." name) : 0)
  } else if (definer != file || is_unique(definer, name)) {
    rest = rest ", 0, 0, 0"
  } else {
    return
  }
  row = ".long " root ", " definer "\n.quad " rest "\n"
  if (!((file, row) in has_row)) rows = rows row
  has_row[file, row]
}

function print_bindings(file,    place, name, number) {
  rows = ""
  for (place = 1; place <= lookup_count[file]; ++place) {
    name = lookups[file, place]
    if (!((file, name) in type)) continue
    if ((file, name) in has_slot) add_slot(file, name)
    if ((file, name) in has_slot && is_lazy(file, name)) add_binding(file, name, file)
    for (number = 1; number <= root_count[file]; ++number) add_binding(file, name, roots[file, number])
  }
  constant(own(file, "bindings"), rows ".zero 40\n")
}

function print_shared(file,    place, name, at) {
  rows = ""
  for (place = 1; place <= name_count[file]; ++place) {
    name = names[file, place]
    if (!is_unique(file, name) || !((file, name) in is_used_by_another) || size[file, name] == "") continue
    at = linked_name(file, name) (kind[file, name] ~ /TLS/ ? "@dtpoff" : "")
    rows = rows ".quad " at ", " at " + 0x" size[file, name] "\n"
  }
  constant(own(file, "shared"), rows ".quad 0, 0\n")
}

END {
  for (late = 1; late <= file_count; ++late) {
    if (!is_late(files[late])) continue
    print_bindings(files[late])
    print_shared(files[late])
  }
  if (rivals != "") constant("tickrec_rivals", rivals)
}
