//! Changes a field of a message, knowing nothing of it but its shape.

use std::collections::VecDeque;

use tallyrun_consensus::Message;
use tallyrun_protocol::{Block, ValidatorId, View};

use super::{
    strategy::{Anchor, Change, Edit, Items},
    value::Value,
};

/// What an edit can refer to.
pub struct Setting<'a> {
    pub sender: ValidatorId,
    pub honest: &'a [ValidatorId],
    pub view: View,
    pub wall_ms: u64,
    /// The latest first, as are the messages of the edited one's kind.
    pub blocks: &'a VecDeque<Block>,
    pub earlier: &'a VecDeque<std::rc::Rc<Message>>,
}

impl Edit {
    /// Does nothing if the message has no such field, or the change does not suit it.
    pub fn apply(&self, message: &mut Value, setting: &Setting) {
        let one = |index: usize| index..index + 1;
        let pick = |length: usize| match self.items {
            Items::All => 0..length,
            Items::First => one(0),
            Items::Last => one(length.saturating_sub(1)),
            Items::Own => one(setting.sender.index()),
            Items::Victim(nth) => one(setting.honest[nth as usize % setting.honest.len()].index()),
        };
        let fields = message.select(&self.path, &pick);
        if let Change::Earlier(back) = self.change {
            let Some(mut earlier) = setting.earlier.get(back).map(|it| Value::of(&**it)) else {
                return;
            };
            let pairs = fields.into_iter().zip(earlier.select(&self.path, &pick));
            pairs.for_each(|(field, earlier)| std::mem::swap(field, earlier));
        } else {
            fields.into_iter().for_each(|field| change(field, self.change, setting));
        }
    }
}

fn change(field: &mut Value, how: Change, setting: &Setting) {
    match (field, how) {
        (Value::Optional(inner), Change::Clear) => *inner = None,
        (Value::Optional(Some(inner)), _) => change(inner, how, setting),
        (Value::Number(number, most), Change::Set(anchor, offset)) => {
            let base = match anchor {
                Anchor::Itself => *number,
                Anchor::Zero => 0,
                Anchor::Maximum => *most,
                Anchor::View => setting.view.0,
                Anchor::Height => setting.blocks.front().map_or(0, |block| block.height.0),
                Anchor::Clock => setting.wall_ms,
                Anchor::Sender => setting.sender.0.into(),
            };
            *number = base.saturating_add_signed(offset).min(*most);
        }
        (Value::Flag(flag), Change::Flip) => *flag ^= true,
        (Value::Array(bytes) | Value::Blob(bytes), Change::Flip) => {
            bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
        }
        (Value::Array(bytes), Change::Clear) => bytes.fill(0),
        (Value::Array(bytes), Change::BlockId(back)) => {
            let id = setting.blocks.get(back).map(Block::id).filter(|id| id.0.len() == bytes.len());
            id.iter().for_each(|id| bytes.copy_from_slice(&id.0));
        }
        (Value::Blob(bytes), Change::Resize(length)) => bytes.resize(length, 0xff),
        (Value::List(items), Change::Resize(length)) => {
            // Long lists of long items would only find that the links have a limit.
            let is_small = |item: &&Value| !matches!(item, Value::Blob(bytes) if bytes.len() > 256);
            match items.last().filter(is_small).cloned() {
                Some(last) => items.resize(length, last),
                None => items.truncate(length),
            }
        }
        _ => {}
    }
}
