tickrec_program(scripted-client SOURCES scripted_client.cpp LINKS tickrec_client)
