#include "shading/shot/strict_json.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/error.h"
#include "base/units.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxDepth = 16;

// Builds the document from the parser's events. The library's own builder keeps the last of two
// equal keys in silence, and the one that takes a callback is quadratic in a list's length.
class StrictBuilder final : public Json::json_sax_t {
 public:
  StrictBuilder(std::string_view text, const std::string& source, const StreamedList& streamed,
                Json& document)
      : text_(text), source_(source), streamed_(streamed), slot_(&document) {}

  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(int64_t value) override { return add(value); }
  bool number_unsigned(uint64_t value) override { return add(value); }
  // As in JSON Schema, 24.0 is a whole number.
  bool number_float(double value, const std::string& /*text*/) override {
    const bool is_whole = !std::signbit(value) && value <= 0x1p53 && value == std::floor(value);
    return is_whole ? add(static_cast<uint64_t>(value)) : add(value);
  }
  bool string(std::string& value) override { return add(std::move(value)); }
  bool binary(Json::binary_t& value) override { return add(std::move(value)); }
  bool start_object(size_t /*count*/) override { return open(Json::object()); }
  bool start_array(size_t /*count*/) override { return open(Json::array()); }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }

  bool key(std::string& name) override {
    const auto [item, is_new] = open_.back().json->emplace(name, nullptr);
    open_.back().key = item.key();
    if (!is_new) throw BadInput("{}: {:.200}: is given twice", source_, path());
    slot_ = &*item;
    return true;
  }

  bool parse_error(size_t position, const std::string& /*token*/,
                   const Json::exception& error) override {
    const std::string_view before = text_.substr(0, position - 1);
    // What the library says, without its error code and its own account of the place.
    std::string_view reason = error.what();
    const size_t dash = reason.find(" - ");
    reason.remove_prefix(dash == std::string_view::npos ? reason.find(']') + 2 : dash + 3);
    throw BadInput("{}:{}:{}: {:.200}", source_, std::ranges::count(before, '\n') + 1,
                   before.size() - before.rfind('\n'), reason);
  }

 private:
  struct Container {
    Json* json;
    std::string_view key;  // In an object, the latest.
    size_t items = 0;      // In a list, how many have begun.
  };

  void place(Json value) {
    if (!open_.empty() && open_.back().json->is_array()) {
      slot_ = &open_.back().json->emplace_back();
      ++open_.back().items;
    }
    *slot_ = std::move(value);
  }

  bool finish_value() {
    if (open_.size() == 2 && open_[0].key == streamed_.key && open_[1].json->is_array()) {
      streamed_.take(open_[1].json->back());
      open_[1].json->clear();
    }
    return true;
  }

  bool add(Json value) {
    place(std::move(value));
    return finish_value();
  }

  bool open(Json container) {
    place(std::move(container));
    if (open_.size() == kMaxDepth) {
      throw BadInput("{}: {:.200}: is nested more than {} deep", source_, path(), kMaxDepth);
    }
    open_.push_back({slot_});
    return true;
  }

  bool close() {
    open_.pop_back();
    return finish_value();
  }

  std::string path() const {
    std::string path;
    for (const auto& [json, key, items] : open_) {
      path += json->is_array() ? fmt::format("[{}]", items - 1)
                               : fmt::format("{}{}", path.empty() ? "" : ".", key);
    }
    return path;
  }

  std::string_view text_;
  const std::string& source_;
  const StreamedList& streamed_;
  Json* slot_;  // Where the latest value went, or the next one of an object goes.
  std::vector<Container> open_;
};

}  // namespace

nlohmann::json parse_strict_json(std::string_view text, const std::string& source,
                                 const StreamedList& streamed) {
  if (text.size() > kMaxShotBytes)
    throw BadInput("{}: a shot may be at most {}", source, format_size(kMaxShotBytes));
  // The library would take it for the end.
  if (text.find('\0') != text.npos) throw BadInput("{}: has a zero byte, so it is no text", source);
  Json document;
  StrictBuilder builder(text, source, streamed, document);
  Json::sax_parse(text, &builder, Json::input_format_t::json, /*strict=*/true,
                  /*ignore_comments=*/true);
  return document;
}

}  // namespace ferry
