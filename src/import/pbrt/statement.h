#pragma once

#include <initializer_list>

#include "import/importer.h"
#include "import/pbrt/color_spaces.h"
#include "import/pbrt/lexer.h"
#include "import/source_mesh.h"
#include "import/udim_sink.h"

namespace ferry::pbrt {

// What every part of one import shares.
struct Context {
  std::filesystem::path folder;  // Of the main file.
  std::filesystem::path scratch;
  UdimSink& sink;
  Warnings& warnings;

  // A file's name is relative to the main file or, failing that, to the file that has the name.
  std::filesystem::path resolve(const std::string& name, const Place& place) const;
  // The same for an image or a UDIM set. If it is missing, that is reported, and there is none.
  std::optional<std::filesystem::path> find_image(const std::string& name,
                                                  const Place& place) const;
  void warn(const Place& place, const std::string& text) const;
  void unsupported(Unsupported kind, const Place& place, const std::string& text) const;
  // Counts an entry of a map or a set against --memory, by the size of what it holds.
  void count_entry(const Place& place, uint64_t bytes) const;
};

// Such as `"rgb reflectance" [1 0 0]`.
struct Parameter {
  std::string type;
  std::string name;
  Place place;
  std::vector<double> numbers;
  std::vector<std::string> strings;  // Truth values too.
  const WideSpace* space = nullptr;  // Of an rgb value, unless that is sRGB.
  bool too_long = false;             // The values past the limit were dropped.
  bool used = false;
};

// The arrays of a shape, which may be larger than memory, as they are parsed.
struct ShapeArrays {
  explicit ShapeArrays(const std::filesystem::path& scratch) : mesh(scratch), quads(scratch) {}

  SourceMesh mesh;
  SpillArray<std::array<uint32_t, 4>> quads;  // Where a bilinear mesh's indices go.
  uint32_t highest_index = 0;
  Place highest_index_place;
};

// A directive that has a type and parameters, such as `Shape "sphere" "float radius" 2`. The
// getters throw BadInput if a parameter has the wrong type or number of values.
class Statement {
 public:
  Statement() = default;
  // Reads the parameters. A shape's P, N, uv and indices go to `arrays`.
  Statement(std::string directive, std::string type, Place place, Lexer& lexer,
            ShapeArrays* arrays = nullptr);

  const std::string& type() const { return type_; }
  const Place& place() const { return place_; }
  uint64_t memory() const;  // With all its parameters.
  void rename(std::string directive, std::string type) {
    directive_ = std::move(directive);
    type_ = std::move(type);
  }
  void set_color_space(const WideSpace* space);
  // Takes the parameters that this lacks. They are not reported if they go unused.
  void inherit(const Statement& defaults);

  bool has_parameter(std::string_view name) const;
  // It counts as used from then on.
  const Parameter* find(std::string_view name);
  void accept(std::initializer_list<std::string_view> names);

  // Empty if the parameter is absent.
  std::span<const double> numbers(std::string_view name, size_t count);
  double number(std::string_view name, double fallback);
  uint32_t integer(std::string_view name, uint32_t fallback, uint32_t lowest, uint32_t highest);
  Vec3d point(std::string_view name, Vec3d fallback);
  std::string string(std::string_view name, std::string_view fallback = "");
  bool flag(std::string_view name, bool fallback);

  // The text follows the directive and the type: `Material "hair"` + " is approximated".
  void warn(const Context& context, std::string_view text) const;
  void unsupported(const Context& context, Unsupported kind, std::string_view text) const;
  // Each parameter that went unused is unsupported, or is worth only a warning if there is no kind.
  void report_unused(const Context& context, std::optional<Unsupported> kind) const;

 private:
  std::string title() const;

  std::string directive_;
  std::string type_;
  Place place_;
  std::vector<Parameter> parameters_;
};

}  // namespace ferry::pbrt
