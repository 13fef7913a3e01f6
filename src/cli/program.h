#pragma once

namespace ferry {

// Runs one command line and returns its exit code. Every error ends here, as one message on
// standard error that starts with "ferry: ".
int run_program(int argc, char** argv);

}  // namespace ferry
