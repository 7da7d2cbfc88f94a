# For tickrec-link: binds the names of a server's libraries and modules as the dynamic loader would,
# though they all go into one link. A file is known by its number, and the program's is 0.
# The input has these lines:
#   scope NUMBER FILE...   That file and all that it needs, the nearest first.
#   root NUMBER            It is the program, or a module.
#   relocate NUMBER        These give the order in which the loader looks up the files' names.
#   system NAME            It is unique, and libstdc++ has it.
#   file NUMBER IS_NEEDED  The next four are of this file. Files come in the link's order.
#   export NAME KIND       KIND has its type, and perhaps "unique", and "bound" if the file looks
#                          in itself first.
#   hide NAME              The program has it, and does not export it.
#   symbol NAME TYPE VALUE SIZE  Of the file's joined object, with nm's letter.
#   lookup NAME HOW        Of a file that is loaded late. HOW is "lazy" or "now" if the loader's
#                          answer goes in a table, and "fixed" if it goes among the file's data.
# It writes lists for objcopy into the folder `to`: NUMBER.weak, NUMBER.local and NUMBER.renamed
# for each object, and NUMBER.restored for the linked whole. late_bindings.awk follows it.

function defines(file, name) { return (file, name) in type && type[file, name] !~ /[Uvw]/ }

function offers(file, name) { return (file, name) in kind && (file == 0 || defines(file, name)) }

function is_late(file) { return !((0, file) in is_in_scope) }

# The first file that has the name once `root` is loaded, or -1 if it is none of the server's. With
# `is_pinned`, a library that several modules need comes before those.
function first_in(root, name, is_pinned,    listed, count, place, first) {
  first = -1
  count = split(scope[0] scope[root], listed, " ")
  for (place = 1; place <= count; ++place) {
    if (!offers(listed[place], name)) continue
    if (!is_pinned || !is_late(listed[place]) || root_count[listed[place]] > 1) return listed[place]
    if (first < 0) first = listed[place]
  }
  return first
}

function is_bound(file, name) { return defines(file, name) && (!offers(file, name) || kind[file, name] ~ /bound/) }

# Whether the file tests the name's address, which is 0 unless something defines it.
function may_lack(file, name) { return (file, name) in how && how[file, name] == "now" && type[file, name] ~ /[vw]/ }

# If it depends on which module loads the file, the name gets a slot, and this gives any definer.
function found_by(file, name,    found, number, other, is_lacked) {
  if (is_bound(file, name)) return file
  found = -1
  for (number = 1; number <= root_count[file]; ++number) {
    other = first_in(roots[file, number], name, name in pinned)
    if (found >= 0 && other >= 0 && other != found && !(is_unique(found, name) && is_unique(other, name))) {
      if (name in pinned) {
        print "tickrec-link: a library has the address of " name ", which two of its modules define" >"/dev/stderr"
        exit 2
      }
      if ((file, name) in how) has_slot[file, name]
      return defines(file, name) ? file : found
    }
    if (found < 0) found = other
    if (other < 0) is_lacked = 1
  }
  if (found >= 0 && is_lacked && may_lack(file, name)) has_slot[file, name]
  return found
}

# That library has its jump's address for the function. So must the module whose function it is
# given, which therefore gets a slot that the library fills.
function share_jump(library, name,    number, module) {
  for (number = 1; number <= root_count[library]; ++number) {
    module = roots[library, number]
    if (module == library || root_count[module] > 1 || first_in(module, name) != module) continue
    if (!((module, name) in how) || how[module, name] != "now" || (module, name) in has_slot) continue
    has_slot[module, name]
    filler[module, name] = library
  }
}

function words_from(first,    place, words) {
  for (place = first; place <= NF; ++place) words = words " " $place
  return words
}

function is_unique(file, name) { return offers(file, name) && kind[file, name] ~ /unique/ }

# The file whose definition stands for that one's.
function holder(file, name) { return is_unique(file, name) && name in unique ? unique[name] : file }

# One definition keeps the name, for the program and the system's libraries to find.
function keeps(file, name) { return name in keeper && keeper[name] == file }

function linked_name(file, name) { return keeps(file, name) ? name : name ".tickrec_" file }

function put(file, list, text) {
  if (file != open_file) {
    for (path in is_open) close(path)
    split("", is_open)
  }
  open_file = file
  is_open[path = to "/" file "." list]
  print text >>path
}

$1 == "scope" {
  scope[$2] = words_from(3)
  for (place = 3; place <= NF; ++place) is_in_scope[$2, $place]
}
$1 == "root" {
  for (place = split(scope[$2], listed, " "); place > 0; --place) {
    if ($2 == 0 || is_late(listed[place])) roots[listed[place], ++root_count[listed[place]]] = $2
  }
}
$1 == "system" { is_systems[$2] }
$1 == "file" {
  files[++file_count] = file = $2
  is_needed[file] = $3
}
$1 == "lookup" {
  if (!((file, $2) in how)) lookups[file, ++lookup_count[file]] = $2
  if (!((file, $2) in how) || how[file, $2] == "lazy" || $3 == "fixed") how[file, $2] = $3
}
$1 == "relocate" && !($2 in turn) { turn[$2] = ++turns }
$1 == "export" { kind[file, $2] = $3 }
$1 == "export" && $3 ~ /FUNC/ { is_function[$2] }
$1 == "hide" || $1 == "export" && file == 0 { keeper[$2] = 0 }
$1 == "symbol" && $2 !~ /^tickrec_/ {
  type[file, $2] = $3
  size[file, $2] = $5
  if ($3 == "T" && offers(file, $2)) has_strong_definition[$2]
  names[file, ++name_count[file]] = $2
  if ($2 ~ /^__wrap_/) delete kind[file, $2]
  if (offers(file, $2) && (is_needed[file] || $3 == "u") && !($2 in keeper)) keeper[$2] = file
}

END {
  # No slot can stand for a thread-local, or for an address among a file's data. An inline function
  # is the same in each file, so it had better have one address.
  for (key in how) {
    split(key, parts, SUBSEP)
    is_inline = defines(parts[1], parts[2]) && !(parts[2] in has_strong_definition)
    if (how[key] == "fixed" && root_count[parts[1]] > 1 && (!(parts[2] in is_function) || is_inline))
      pinned[parts[2]]
  }
  for (key in names) {
    split(key, parts, SUBSEP)
    name = names[key]
    owner[key] = found_by(parts[1], name)
    # All get the unique symbol that was found first.
    if (is_unique(owner[key], name) && (!(name in unique) || turn[parts[1]] < unique_turn[name])) {
      unique[name] = owner[key]
      unique_turn[name] = turn[parts[1]]
    }
  }
  for (number = 1; number <= file_count; ++number) {
    file = files[number]
    for (place = 1; place <= lookup_count[file]; ++place) {
      name = lookups[file, place]
      if ((file, name) in has_slot && how[file, name] == "fixed") share_jump(file, name)
    }
  }
  for (key in names) {
    split(key, parts, SUBSEP)
    owner[key] = holder(owner[key], names[key])
    owner_of[parts[1], names[key]] = owner[key]
  }
  for (key in names) {
    split(key, parts, SUBSEP)
    name = names[key]
    # A definition that has given way in its own file's scope is gone.
    for (steps = file_count; steps > 0 && (owner[key], name) in owner_of; --steps)
      owner[key] = owner_of[owner[key], name]
    if (owner[key] != parts[1]) is_used_by_another[owner[key], name]
    if (!((parts[1], name) in has_slot)) continue
    for (number = 0; number <= root_count[parts[1]]; ++number)
      is_used_by_another[holder(first_in(number > 0 ? roots[parts[1], number] : parts[1], name), name), name]
  }
  for (number = 1; number <= file_count; ++number) {
    file = files[number]
    for (place = 1; place <= name_count[file]; ++place) {
      name = names[file, place]
      other = owner[file, place]
      if (other < 0) continue
      if (defines(file, name) && (other != file || type[file, name] == "u")) put(file, "weak", name)
      if (keeps(other, name)) continue
      if ((other, name) in is_used_by_another) {
        put(file, "renamed", name " " linked_name(other, name))
        if (other == file) put(file, "restored", linked_name(other, name) " " name)
      } else {
        put(file, "local", name)
      }
    }
  }
}
