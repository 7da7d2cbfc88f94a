file(GLOB sources CONFIGURE_DEPENDS *.cpp)
tickrec_program(tickrec SOURCES ${sources} LINKS tickrec_api tickrec_backup tickrec_client_uploads
  tickrec_client_views tickrec_doctor tickrec_local_cluster tickrec_recorder tickrec_server_host
  tickrec_sweep tickrec_uplink tickrec_worker)
target_compile_definitions(tickrec PRIVATE TICKREC_VERSION="${PROJECT_VERSION}")
