#include "import/source_choices.h"

namespace ferry {

std::vector<std::string> choices_in(const ImportOptions& options) {
  std::vector<std::string> choices;
  if (!options.camera.empty()) choices.push_back("camera=" + options.camera);
  if (!options.animation.empty()) choices.push_back("animation=" + options.animation);
  for (const std::string& variant : options.variants) choices.push_back("variant=" + variant);
  return choices;
}

ImportOptions with_choices(ImportOptions options, const std::vector<std::string>& choices) {
  const bool has_variants = !options.variants.empty();
  for (const std::string& choice : choices) {
    const std::string value = choice.substr(choice.find('=') + 1);
    if (choice.starts_with("camera=") && options.camera.empty()) options.camera = value;
    if (choice.starts_with("animation=") && options.animation.empty()) options.animation = value;
    if (choice.starts_with("variant=") && !has_variants) options.variants.push_back(value);
  }
  return options;
}

}  // namespace ferry
