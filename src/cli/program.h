#pragma once

namespace CLI {
class App;
}

namespace ferry {

// Gives an empty App the name, help and commands of `ferry`.
void define_program(CLI::App& program);

// Runs one command line and returns its exit code. Every error ends here, as one message on
// standard error that starts with "ferry: ".
int run_program(int argc, char** argv);

}  // namespace ferry
