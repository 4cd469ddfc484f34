# The model does not depend on the build's options, so one build checks it.
if(DCFS_SANITIZERS)
  return()
endif()

function(dcfs_add_model_test name)
  add_test(NAME RaftModel.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${ARGN})
  set_tests_properties(RaftModel.${name} PROPERTIES LABELS model TIMEOUT 600)
endfunction()

dcfs_add_model_test(TwoRollbacks RESTARTS=2)
dcfs_add_model_test(TwoElections COMMANDS=0 ELECTIONS=2)
dcfs_add_model_test(PowerCut POWER_CUTS=1)
dcfs_add_model_test(MembershipChange COMMANDS=0 RESTARTS=0 MEMBERSHIP_CHANGES=1)

foreach(mutation COUNT_RECOVERING_VOTES OMIT_VOTERS_WITHOUT_PROOF IGNORE_REQUIRED_VOTERS SKIP_VOTE_CONFIRMATION
                 SKIP_RECOVERY_CONFIRMATION SKIP_RECOVERY_CATCH_UP COUNT_RECOVERING_ACKNOWLEDGEMENTS)
  dcfs_add_model_test(DetectsMutation/${mutation} MUTATION=${mutation})
endforeach()
dcfs_add_model_test(DetectsMutation/SKIP_JOINT_MEMBERSHIP MUTATION=SKIP_JOINT_MEMBERSHIP COMMANDS=0 RESTARTS=0
                    MEMBERSHIP_CHANGES=1)
