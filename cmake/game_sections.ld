/* Added to the linker's default script, which puts .data and .bss, the globals, in the world. */

/* The dynamic loader runs only the C++ runtime's constructors. The game's run when its world is
   created, and never again. */
SECTIONS {
  .tickrec.constructors : {
    HIDDEN(tickrec_constructors_begin = .);
    KEEP(EXCLUDE_FILE(*libstdc++.a:* *libgcc*.a:* *crtbegin*.o *libtickrec_ingame.a:*)
         *(SORT_BY_INIT_PRIORITY(.init_array.*)))
    KEEP(EXCLUDE_FILE(*libstdc++.a:* *libgcc*.a:* *crtbegin*.o *libtickrec_ingame.a:*)
         *(.init_array))
    HIDDEN(tickrec_constructors_end = .);
    . += 8; /* So that a control, which moves constants, does not take that end for the next one. */
  }
} INSERT AFTER .fini_array;

/* With -mcmodel=medium, large constants and globals have sections of their own, which the default
   script would put last. */
SECTIONS {
  .tickrec.large_constants : { *(.lrodata .lrodata.* .gnu.linkonce.lr.*) }
} INSERT AFTER .rodata;
SECTIONS {
  .tickrec.large_data : { *(.ldata .ldata.* .gnu.linkonce.l.*) }
} INSERT AFTER .data;

/* The C++ runtime's globals, such as its streams, belong to the process and not to the world.
   They lie 64 MiB below it, with those that the game marks TICKREC_OUTSIDE. */
SECTIONS {
  .tickrec.large_bss : { *(.lbss .lbss.* .gnu.linkonce.lb.* LARGE_COMMON) } /* In the world. */
  .tickrec.runtime 0x2a5e7c000000 : {
    /* Abseil seeds its hashes with this constant's address, so every build has it in one place. */
    *libabsl_hash.a:*(.data.rel.ro .data.rel.ro.*)
    *(.data.rel.local.DW.ref.* .data.DW.ref.* .tm_clone_table)
    /* But the default std::pmr resource is the game's to choose, and its allocators' free lists
       hold the world's memory. */
    EXCLUDE_FILE(*libstdc++.a:memory_resource.o *libstdc++.a:pool_allocator.o
                 *libstdc++.a:bitmap_allocator.o) *libstdc++.a:*(.data .data.* .bss .bss.*)
    /* What __builtin_cpu_supports() goes by. The world has a copy: see processor_model.cpp. */
    . = ALIGN(16);
    HIDDEN(tickrec_processor_model_begin = .);
    *libgcc*.a:cpuinfo.o(.bss .bss.*)
    HIDDEN(tickrec_processor_model_end = .);
    *libgcc*.a:*(.data .data.* .bss .bss.*)
    *libtickrec_ingame.a:*(.data .data.* .bss .bss.*)
    *crtbegin*.o(.data .data.* .bss .bss.*)
  }
  .tickrec.outside : { *(.tickrec.outside) }
} INSERT AFTER .bss;
