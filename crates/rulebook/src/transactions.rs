//! What each kind of transaction does, and in which order it is checked.

use tallyrun_protocol::{
    Asset, AssetId, ConsentRule, Entry,
    Outcome::{self, *},
    PublicKey, Role, Transaction,
    api::MandateStatus,
};

use crate::{Rulebook, need};

impl Rulebook {
    /// After a failure the caller takes back whatever was changed.
    pub(crate) fn apply(
        &mut self,
        (group, position): (&[Entry], usize),
        signers: &[PublicKey],
        created: &mut Vec<u64>,
    ) -> Result<Outcome, Outcome> {
        use Transaction::*;
        let Entry { transaction, reference, .. } = &group[position];
        match *transaction {
            Transfer { from, to, asset, .. } | Sweep { from, to, asset } => {
                let (sender, _, _) = (self.member(from)?, self.member(to)?, self.issuer(asset)?);
                self.authorize(&[sender], signers)?;
                self.accepts((to, asset), signers)?;
                self.unfrozen(&[from, to])?;
                let amount = match *transaction {
                    Transfer { quantity, .. } => quantity,
                    _ => self.balance((from, asset)),
                };
                self.debit((from, asset), amount)?;
                self.credit((to, asset), amount, sender, Some(sender))?;
                self.swept.extend(matches!(transaction, Sweep { .. }).then_some(amount));
            }
            Trade { from, to, asset, quantity, cash } => {
                let (seller, buyer, _) =
                    (self.member(from)?, self.member(to)?, self.issuer(asset)?);
                let agents = [seller, buyer].map(|member| self.agent(member, signers));
                self.authorize(&agents, signers)?;
                need(!self.party(seller).suspended && !self.party(buyer).suspended, Suspended)?;
                self.unfrozen(&[from, to])?;
                let sold =
                    self.mandate_used(seller, agents[0], [0, quantity.into()], self.time())?;
                let bought = self.mandate_used(buyer, agents[1], [cash.into(), 0], self.time())?;
                self.debit((from, asset), quantity)?;
                self.debit((to, AssetId::CASH), cash)?;
                self.credit((to, asset), quantity, buyer, None)?;
                self.credit((from, AssetId::CASH), cash, seller, None)?;
                self.charge_mandates([sold, bought].into_iter().flatten());
            }
            Instruct(ref instruction) => {
                return self.instruct((**instruction, None), *reference, signers);
            }
            InstructDated(ref side) => {
                return self.instruct((side.instruction, Some(side.dated)), *reference, signers);
            }
            Book(ref booking) => return self.book_trade(**booking, signers),
            Settle(ref set) => self.settle_set(&set.legs, signers)?,
            Waive(ref waiver) => self.waive(**waiver, (group, position), signers)?,
            Withhold(ref withholding) => self.withhold(**withholding, signers)?,
            // Whether what they guard runs has been decided.
            Turn(_) | Once(_) => {}
            RequireConsent(ConsentRule { account, on }) => {
                self.authorize_alone(self.member(account)?, on, signers)?;
                self.registry.needing_consent.remove(&account);
                self.registry.needing_consent.extend(on.then_some(account));
            }
            Line(ref terms) => self.set_line(**terms, signers)?,
            RequireLines(rule) => self.require_lines(rule, signers)?,
            AppointPoster(appointment) => self.appoint_poster(appointment, signers)?,
            Prices(ref update) => self.post_prices(update, signers)?,
            Pledge(ref pledge) => self.pledge(**pledge, signers)?,
            Release(ref release) => self.release(**release, signers)?,
            Appoint(appointment) => self.appoint(appointment, signers)?,
            Cancel(ref cancellation) => self.cancel(**cancellation, signers)?,
            Issue { to, asset, quantity } => {
                let (_, issuer) = (self.member(to)?, self.issuer(asset)?);
                self.authorize(&[issuer], signers)?;
                self.accepts((to, asset), signers)?;
                self.unfrozen(&[to])?;
                let supply = &mut self.registry.assets[asset.0 as usize].1;
                *supply = supply.checked_add(quantity).ok_or(SupplyExceeded)?;
                self.credit((to, asset), quantity, issuer, Some(issuer))?;
            }
            Redeem { from, asset, quantity } => {
                self.authorize(&[self.member(from)?, self.issuer(asset)?], signers)?;
                self.unfrozen(&[from])?;
                self.debit((from, asset), quantity)?;
                self.registry.assets[asset.0 as usize].1 -= quantity;
            }
            OpenAccount { member } => {
                self.authorize(&[self.in_role(member, Role::Member)?], signers)?;
                let party = self.party_mut(member);
                party.used.accounts += 1;
                need(party.used.accounts <= party.quotas.accounts, AccountsQuota)?;
                created.push(self.accounts());
                self.registry.opened.push(member);
            }
            Freeze { account } | Unfreeze { account } => {
                let protects = matches!(transaction, Freeze { .. });
                self.authorize_alone(self.member(account)?, protects, signers)?;
                self.registry.frozen.remove(&account);
                self.registry
                    .frozen
                    .extend(matches!(transaction, Freeze { .. }).then_some(account));
            }
            CreateAsset { issuer, symbol, decimals } => {
                self.authorize(&[self.in_role(issuer, Role::Issuer)?], signers)?;
                need(self.registry.assets.iter().all(|(it, _)| it.symbol != symbol), SymbolInUse)?;
                let party = self.party_mut(issuer);
                party.used.assets += 1;
                need(party.used.assets <= party.quotas.assets, AssetsQuota)?;
                created.push(self.registry.assets.len() as u64);
                self.registry.assets.push((Asset { symbol, decimals, issuer }, 0));
            }
            GrantMandate { member, venue, .. } | RevokeMandate { member, venue } => {
                self.in_role(member, Role::Member).and(self.in_role(venue, Role::Venue))?;
                let protects = matches!(transaction, RevokeMandate { .. });
                self.authorize_alone(member, protects, signers)?;
                let mandates = &mut self.party_mut(member).mandates;
                let earlier = mandates.extract_if(.., |it| it.venue == venue).next();
                let (cash_today, units_today) =
                    earlier.map_or((0, 0), |it| (it.cash_today, it.units_today));
                if let GrantMandate { limits, .. } = transaction {
                    mandates.push(MandateStatus {
                        venue,
                        limits: **limits,
                        cash_today,
                        units_today,
                    });
                    mandates.sort_by_key(|it| it.venue);
                }
                self.end_mandates();
            }
            RotateKey { party, ref key } | SetRecoveryKey { party, ref key } => {
                let recovery =
                    self.parties().get(party.0 as usize).ok_or(UnknownParty)?.recovery_key;
                let rotates = matches!(transaction, RotateKey { .. });
                if !recovery.is_some_and(|key| signers.contains(&key)) {
                    need(rotates || recovery.is_none(), Unauthorized)?;
                    self.authorize(&[party], signers)?;
                }
                self.registry.unused(key.key)?;
                match rotates {
                    true => self.party_mut(party).key = key.key,
                    false => self.party_mut(party).recovery_key = Some(key.key),
                }
            }
            Propose { ref decision } => return self.approve(None, decision, signers, created),
            Approve { motion, ref decision } => {
                return self.approve(Some(motion), decision, signers, created);
            }
            Withdraw { motion } => self.withdraw(motion, signers)?,
            DeclareProtocol { validator, protocol } => {
                self.registry.seats.declare(validator, protocol, signers)?;
            }
            ReplaceCredentials { validator, ref credentials } => {
                self.registry.seats.speaks_for(validator, signers)?;
                let are_free = self.registry.are_free(Some(validator), credentials);
                self.registry.seats.replace(validator, credentials, are_free, self.now.0)?;
            }
        }
        Ok(Settled)
    }

    pub(crate) fn end_mandates(&mut self) {
        for party in &mut self.registry.parties {
            party.mandates.retain(|it| it.limits.until.is_none_or(|until| self.now.0 <= until));
        }
        let parties = &self.registry.parties;
        self.registry.appointments.retain(|&(member, venue), _| {
            parties[member.0 as usize].mandates.iter().any(|mandate| mandate.venue == venue)
        });
    }
}
