tickrec_program(ledger-load SOURCES main.cpp LINKS tickrec_ledger)
