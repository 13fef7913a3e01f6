#include "render/image/exr_reader.h"

#include <ImfChannelList.h>
#include <ImfInputPart.h>
#include <ImfMultiPartInputFile.h>
#include <ImfPartType.h>
#include <ImfVersion.h>

#include <functional>

#include "base/error.h"
#include "base/system/file.h"
#include "render/image/deep_exr.h"
#include "render/image/exr_header.h"

namespace ferry {
namespace {

constexpr int kMostReadingThreads = 8;  // Each has buffers of its own.

// Reading would leave out or round whatever an Image cannot hold.
void require_plain_part(const Imf::Header& header, const Imf::Header& first) {
  if (header.hasType() && Imf::isDeepData(header.type())) {
    throw BadInput(
        "it has deep pixels, and Ferry reads those only as one part of scan lines, with A, Z and "
        "ZBack in floats");
  }
  if (header.hasTileDescription() && header.tileDescription().mode != Imf::ONE_LEVEL)
    throw BadInput("it has several levels, and Ferry reads one");
  if (header.dataWindow() != first.dataWindow())
    throw BadInput("its parts have different data windows");
  for (auto channel = header.channels().begin(); channel != header.channels().end(); ++channel) {
    if (channel.channel().type == Imf::UINT)
      throw BadInput("its channel {} holds integers", channel.name());
  }
}

void require_exr(const File& file) {
  std::array<uint8_t, 4> magic{};
  if (file.size() >= magic.size()) file.read_at(0, magic);
  if (!Imf::isImfMagic(text_of(magic).data())) {
    throw BadInput("{}: is not an EXR file", file.path().string());
  }
}

void blaming_exr(const std::filesystem::path& path, const std::function<void()>& attempt) try {
  attempt();
} catch (const std::bad_alloc&) {
  throw;
} catch (const std::exception& error) {
  throw BadInput("{}: cannot be read: {}", path.string(), error.what());
}

}  // namespace

struct ExrReader::Parts {
  explicit Parts(const std::filesystem::path& path)
      : file(path.c_str(), min(Imf::globalThreadCount(), kMostReadingThreads)) {}

  Imf::MultiPartInputFile file;
  std::optional<Imf::DeepScanLineInputPart> deep;
  // For each part, the image's name of each of its channels.
  std::vector<std::map<std::string, std::string>> names;
};

ExrReader::ExrReader(const std::filesystem::path& path) : path_(path) {
  require_exr(File::open(path));
  start_exr_threads();
  blaming_exr(path, [&] {
    parts_ = std::make_unique<Parts>(path);
    const Imf::MultiPartInputFile& file = parts_->file;
    header_ = image_of_exr_header(file.header(0));
    if (file.parts() == 1 && is_like_deep_exr_header(file.header(0))) {
      header_ = deep_header(header_);
      parts_->deep.emplace(parts_->file, 0);
      return;
    }
    for (int part = 0; part < file.parts(); ++part) {
      const Imf::Header& header = file.header(part);
      require_plain_part(header, file.header(0));
      std::map<std::string, std::string>& names = parts_->names.emplace_back();
      for (auto one = header.channels().begin(); one != header.channels().end(); ++one) {
        std::string& name = names[one.name()] = one.name();
        if (header_.channels.contains(name)) name = header.name() + "." + one.name();
        if (!header_.channels.try_emplace(name).second)
          throw BadInput("it has two channels named {}", name);
      }
    }
  });
}

ExrReader::~ExrReader() = default;

void ExrReader::read(Image& rows) {
  const Imath::Box2i box = exr_box(rows.window, header_.overscan);
  blaming_exr(path_, [&] {
    if (parts_->deep) return read_deep_rows(*parts_->deep, header_.overscan, rows);
    for (int part = 0; part < parts_->file.parts(); ++part) {
      Imf::FrameBuffer buffer;
      for (const auto& [in_file, name] : parts_->names[part]) {
        if (rows.channels.contains(name))
          buffer.insert(in_file, Imf::Slice::Make(Imf::FLOAT, rows.channels.at(name).data(), box));
      }
      if (buffer.begin() == buffer.end()) continue;
      Imf::InputPart input(parts_->file, part);
      input.setFrameBuffer(buffer);
      input.readPixels(box.min.y, box.max.y);
    }
  });
}

}  // namespace ferry
