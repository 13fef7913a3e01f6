#include "render/image/image_output.h"

#include <strings.h>

#include "base/error.h"
#include "base/system/file.h"
#include "render/image/exr.h"
#include "render/image/png.h"

namespace ferry {
namespace {

using Writer = void (*)(const Image&, const std::filesystem::path&);

void write_tone_mapped(const Image& image, const std::filesystem::path& path) {
  write_file_atomically(path, encode_png(image, tone_mapped(image)));
}

Writer writer_for(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  if (is_exr_name(path)) return write_exr;
  if (::strcasecmp(extension.c_str(), ".png") == 0) return write_tone_mapped;
  throw BadInput("{}: the name must end in .exr, for every channel in full, or .png, for a picture",
                 path.string());
}

}  // namespace

void check_image_name(const std::filesystem::path& path) { writer_for(path); }

bool is_exr_name(const std::filesystem::path& path) {
  return ::strcasecmp(path.extension().c_str(), ".exr") == 0;
}

void write_image(const Image& image, const std::filesystem::path& path) {
  writer_for(path)(image, path);
}

}  // namespace ferry
