#include "state/types/threads.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/error.hpp"
#include "state/types/frame_tables.hpp"

namespace tickrec::types {
namespace {

using ingame::SavedRegisters;
using ingame::ThreadRecord;
using ingame::ThreadStack;

BytesView part_of(BytesView world, uint64_t address, uint64_t size) {
  const uint64_t offset = address - ingame::kWorldAddress;
  if (offset > world.size() || size > world.size() - offset)
    fail(Cause::kDamaged, "the world's list of threads is damaged");
  return world.substr(offset, size);
}

bool is_sound(const ThreadStack& stack) {
  return stack.top == 0 ||
         (ingame::is_on_thread_stack(stack.pointer) && ingame::is_on_thread_stack(stack.top) &&
          stack.pointer + sizeof(SavedRegisters) <= stack.top &&
          stack.top - stack.pointer <= stack.copy_bytes);
}

// Nothing if it is not kept.
std::optional<uint64_t> register_in(const WorldView& world, const Frame& frame, uint8_t number) {
  if (number == kStackPointer) return frame.begin;
  if (frame.registers[number] == 0) return std::nullopt;
  return world.read(frame.registers[number]);
}

Frame innermost_frame(const WorldView& world, uint64_t at) {
  Frame frame{.next = world.read(at + offsetof(SavedRegisters, rip)),
              .begin = at + sizeof(SavedRegisters)};
  // A new thread has made no call yet.
  const elf::Symbol* const function = world.program().file().symbol_at(frame.next);
  frame.instruction = frame.next - (function != nullptr && function->address == frame.next ? 0 : 1);
  frame.registers[3] = at + offsetof(SavedRegisters, rbx);
  frame.registers[kFramePointer] = at + offsetof(SavedRegisters, rbp);
  frame.registers[12] = at + offsetof(SavedRegisters, r12);
  frame.registers[13] = at + offsetof(SavedRegisters, r13);
  frame.registers[14] = at + offsetof(SavedRegisters, r14);
  frame.registers[15] = at + offsetof(SavedRegisters, r15);
  return frame;
}

}  // namespace

ingame::FramePlace Program::place_in_frame(BytesView world) const {
  if (frame_place_ == nullptr) return ingame::FramePlace::kNoSuchThread;
  return static_cast<ingame::FramePlace>(part_of(world, frame_place_->address, 1).front());
}

std::vector<ThreadEntry> threads_of(const Program& program, BytesView world) {
  const elf::Symbol* const first = program.threads();
  if (first == nullptr) return {};
  std::vector<ThreadEntry> threads;
  for (auto next = ByteReader(part_of(world, first->address, sizeof(uint64_t))).fixed<uint64_t>();
       next != 0; next = reinterpret_cast<uint64_t>(threads.back().record.next)) {
    ThreadEntry thread{next};
    std::memcpy(&thread.record, part_of(world, next, sizeof(ThreadRecord)).data(),
                sizeof(ThreadRecord));
    if (!is_sound(thread.record.stack) ||
        (!threads.empty() && thread.record.number <= threads.back().record.number))
      fail(Cause::kDamaged, "the world's list of threads is damaged");
    threads.push_back(thread);
  }
  return threads;
}

BytesView stack_from(const Program& program, BytesView world, uint64_t address) {
  for (const ThreadEntry& thread : threads_of(program, world)) {
    const ThreadStack& stack = thread.record.stack;
    if (address >= stack.pointer && address < stack.top)
      return part_of(world, stack.copy_of(address), stack.top - address);
  }
  return {};
}

std::vector<Frame> frames_of(const WorldView& world, const ThreadStack& stack) {
  const FrameTables* const tables = world.program().types().frames();
  std::vector<Frame> frames;
  if (stack.top == 0 || tables == nullptr) return frames;
  for (Frame frame = innermost_frame(world, stack.pointer); frame.begin < stack.top;) {
    const FrameRule* const rule = tables->rule_at(frame.instruction);
    const auto base = rule != nullptr ? register_in(world, frame, rule->base) : std::nullopt;
    if (!base) break;
    frame.end = *base + rule->end;
    const auto is_within = [&](const std::optional<int64_t>& offset) {
      return offset && *offset <= -8 && frame.end + *offset >= frame.begin;
    };
    const std::optional<int64_t>& way_back = rule->saved[kReturnAddress];
    if (frame.end > stack.top || !way_back || !is_within(way_back)) break;
    frames.push_back(frame);
    for (size_t number = 0; number < frame.registers.size(); ++number) {
      const bool outlasts_calls = number == 3 || number == kFramePointer || number >= 12;
      if (!outlasts_calls) frame.registers[number] = 0;
      if (const auto& offset = rule->saved[number]; offset && is_within(offset))
        frame.registers[number] = frame.end + *offset;
    }
    frame.next = world.read(frame.end + *way_back);
    frame.instruction = frame.next - (rule->interrupts ? 0 : 1);
    frame.begin = frame.end;
  }
  return frames;
}

bool is_runtimes(const Program& program, const Frame& frame) {
  const elf::Symbol* const function = program.file().symbol_at(frame.instruction);
  return function != nullptr && elf::is_runtimes(*function);
}

std::vector<Local> locals_of(const WorldView& world, const Frame& frame) {
  using Place = FrameVariable::Place;
  std::vector<Local> locals;
  if (is_runtimes(world.program(), frame)) return locals;
  for (const auto& [name, type, place, base, offset] :
       world.program().types().frames()->variables_at(frame.instruction)) {
    const uint64_t address = place == Place::kFromEnd ? frame.end + offset
                             : place == Place::kInRegister
                                 ? frame.registers[base]
                                 : register_in(world, frame, base).value_or(0) + offset;
    if (world.has_on_stack(address, type->size)) locals.push_back({name, type, address, frame});
  }
  return locals;
}

std::vector<Local> all_locals(const WorldView& world) {
  std::vector<Local> all;
  std::map<std::string, int> uses;
  for (const ThreadEntry& thread : threads_of(world.program(), world.world())) {
    const std::vector<Frame> frames = frames_of(world, thread.record.stack);
    for (const Frame& frame : std::views::reverse(frames)) {
      for (Local& local : locals_of(world, frame)) {
        const std::string in_thread = fmt::format("{}#{}", local.name, thread.record.number);
        local.key =
            fmt::format("{} {} ", in_thread, local.type->is_number() ? "" : local.type->name);
        local.key += std::to_string(++uses[local.key]);
        if (++uses[local.name] > 1) {
          const int count = ++uses[in_thread];
          local.name = count > 1 ? fmt::format("{}#{}", in_thread, count) : in_thread;
        }
        all.push_back(std::move(local));
      }
    }
  }
  return all;
}

}  // namespace tickrec::types
