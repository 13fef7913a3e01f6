#pragma once

#include "import/importer.h"

// The options that choose a file's camera and lights, as a shot's `source_choices` has them.
namespace ferry {

std::vector<std::string> choices_in(const ImportOptions& options);

// Makes each kind of choice that the options leave open.
ImportOptions with_choices(ImportOptions options, const std::vector<std::string>& choices);

}  // namespace ferry
